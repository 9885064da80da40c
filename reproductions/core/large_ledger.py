"""Grows a gateway's ledger beyond its database's cache of 8 MiB, and damages an entry on the disk.

To get there quickly, the cluster is stopped while all wall clocks advance. Needs a C compiler.
"""

import time

from cluster import SMALL_LAYOUT, SetupError, start_cluster, wait_until
from wall_clock import set_wall_offset

OUTAGE_SECONDS = 36000
CLUSTER_OPTIONS = {"member_count": 6, "epoch_seconds": 1, "settings": SMALL_LAYOUT}


def create_large_ledger(cluster, gateway):
    """Returns an early, published result."""
    for process in cluster.processes.values():
        set_wall_offset(process, 0)
    result = cluster.get_result(start_cluster(cluster))
    for process in cluster.processes.values():
        process.stop_process()
    for process in [*(node for group in "abc" for node in cluster.get_group(group)), gateway]:
        set_wall_offset(process, OUTAGE_SECONDS)
        process.start_process()
    last_epoch = cluster.get_epoch() + OUTAGE_SECONDS
    path = f"/v1/epochs/{last_epoch}"
    wait_until(lambda: gateway.get_json(path) or time.sleep(1), 400, "end of the outage")
    return result


def evict_entry(cluster, gateway, result):
    """Ordinary reads of the later results evict the page of `result` from the cache."""
    last_epoch = cluster.get_epoch() + OUTAGE_SECONDS
    for after in [*range(result["epoch"] + 50, last_epoch, 1000)] * 3:
        gateway.get_text(f"/v1/epochs?after={after}&limit=1000&summary=true", 30)


def flip_name_bit(gateway, result, member, mask):
    """Applies `mask` to the last byte of the name of `member` in the stored entry of `result`."""
    path = gateway.data_directory / "ledger/entries.redb"
    submission_id = bytes.fromhex(result["submission_ids"][result["contributors"].index(member)])
    pattern = member.encode() + bytes([len(submission_id)]) + submission_id
    content, offsets, offset = path.read_bytes(), [], -1
    while (offset := content.find(pattern, offset + 1)) >= 0:
        offsets.append(offset + len(member) - 1)
    if not offsets:
        raise SetupError(f"{path} lacks the submission id of {member}")
    # All but one of the matches are in free pages.
    with open(path, "r+b") as file:
        for offset in offsets:
            file.seek(offset)
            file.write(bytes([content[offset] ^ mask]))
