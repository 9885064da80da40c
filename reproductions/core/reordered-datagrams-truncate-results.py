"""Two datagrams of an exporter change places at three members. Nothing is lost, but the result is `truncated`.

Each epoch has one other ordinary event in all four protocols. `--control` leaves out the reordering, and the reboot after 2^31.
"""

import struct
import time

from cluster import SMALL_LAYOUT, run_scenario, sleep_until, start_cluster

# The sequence numbers of each case, in datagrams of one record.
CASES = {
    "in order": [1, 2, 3, 4, 5],
    "wrap-around": [2**32 - 2, 2**32 - 1, 0, 1, 2],
    "reboot": [5000, 5001, 0, 1, 2],
    "reboot after 2^31": [3 << 30, (3 << 30) + 1, 0, 1, 2],
    "duplicate": [1, 2, 2, 3, 4],
    "reordering": [1, 2, 4, 3, 5],
    "loss": [1, 2, 4, 5, 6],
}
TEMPLATE = struct.pack("!8H", 256, 3, 8, 4, 12, 4, 2, 4)
DATA_SET = struct.pack("!HHIII", 256, 16, 46 << 24, 47 << 24, 1)


def encode_datagrams(stream_id, number):
    now = int(time.time())
    record = struct.pack("!III8xI24x", 46 << 24, 47 << 24, 0, 1)[:48].ljust(48, b"\0")
    return [
        struct.pack("!HHIIIIHH", 5, 1, 1000, now, 0, number, stream_id, 0x4001) + record,
        struct.pack("!HHIIIIHH", 9, 2, 1000, now, number, stream_id, 0, 20) + TEMPLATE + DATA_SET,
        struct.pack("!HHIIIHH", 10, 52, now, number, stream_id, 2, 20) + TEMPLATE + DATA_SET,
        struct.pack("!7I", 5, 1, 0x7F000001, stream_id, number, 1000, 0),
    ]


def run_test(cluster, is_control):
    cases = {name: numbers for name, numbers in CASES.items() if not (is_control and name in ("reordering", "reboot after 2^31"))}
    first_epoch = start_cluster(cluster) + 1
    for index, numbers in enumerate(cases.values()):
        sleep_until(cluster.get_close(first_epoch + index - 1) + 0.5)
        for number in numbers:
            for gateway in cluster.gateways[:3]:
                for datagram in encode_datagrams(index, number):
                    gateway.flow_socket.sendto(datagram, ("127.0.0.1", gateway.port + 2))
            time.sleep(0.002)
    truncated_cases = []
    for epoch, name in enumerate(cases, first_epoch):
        result = cluster.get_result(epoch)
        print(name, result["status"], result.get("truncated"), cluster["m01"].get_json(f"/v1/submissions/{epoch}")["losses"], flush=True)
        truncated_cases += [name] * result["truncated"]
    return truncated_cases != ["loss"], f"truncated: {truncated_cases}"


run_scenario(run_test, member_count=6, epoch_seconds=2, settings=SMALL_LAYOUT)
