"""A client with 20 SSH sessions of 900 packets is blocked if the exporter sends running totals, whose TCP flags cover the whole flow.

The last record of each session has SYN and FIN, and an increase of 20 packets. --control gives each record only the flags of its increase.
"""

import ipaddress
import struct
import time

from testbed import IS_CONTROL, SetupError, run_scenario, start_cluster

CLIENT, SCANNER = "45.1.1.7", "45.2.2.7"
FIN, SYN, PSH, ACK = 1, 2, 8, 16
SESSION_COUNT, ACTIVE_TIMEOUT_SECONDS = 20, 10
# The total and the new flags at each export.
EXPORTS = [(450, SYN | PSH | ACK), (880, PSH | ACK), (900, FIN | PSH | ACK)]
# Addresses, protocol, ports, tcpControlBits, packetTotalCount, octetTotalCount, start, end, flowEndReason, samplingInterval.
FIELDS = [(8, 4), (12, 4), (4, 1), (7, 2), (11, 2), (6, 1), (86, 8), (85, 8), (152, 8), (153, 8), (136, 1), (34, 4)]
ACTIVE_TIMEOUT, END_OF_FLOW = 2, 3


def encode_export(gateway, export_index, start_millis):
    total, flags = EXPORTS[export_index]
    if not IS_CONTROL:
        flags |= SYN
    template = struct.pack("!HH", 256, len(FIELDS)) + b"".join(struct.pack("!HH", *field) for field in FIELDS)
    data = b"".join(
        ipaddress.ip_address(CLIENT).packed + gateway.address_space[10 + index].packed + struct.pack(
            "!BHHBQQQQBI", 6, 41000 + index, 22, flags, total, 100 * total, start_millis, int(time.time() * 1000),
            END_OF_FLOW if flags & FIN else ACTIVE_TIMEOUT, 1)
        for index in range(SESSION_COUNT))
    sets = struct.pack("!HH", 2, 4 + len(template)) + template + struct.pack("!HH", 256, 4 + len(data)) + data
    return struct.pack("!HHIII", 10, 16 + len(sets), int(time.time()), export_index * SESSION_COUNT, 1) + sets


def check_blocklist():
    with start_cluster() as cluster:
        cluster.release_scanners([SCANNER])
        start_millis = int(time.time() * 1000)
        for export_index in range(len(EXPORTS)):
            time.sleep(ACTIVE_TIMEOUT_SECONDS - cluster.epoch_seconds / 2)
            epoch = cluster.wait_for_next_epoch()
            for gateway in cluster.gateways[:5]:
                cluster.socket.sendto(encode_export(gateway, export_index, start_millis), gateway.flow_address)
        if cluster.wait_for_result(epoch)["status"] != "published":
            raise SetupError("the epoch of the last export is not published")
        cluster.wait_for_result(epoch + 1)
        entries = cluster.gateways[-1].get_entries()
        print({prefix: (entry["action"], entry["services"]) for prefix, entry in entries.items()})
        if f"{CLIENT}/32" in entries:
            return f"{CLIENT} is listed for {SESSION_COUNT} sessions of {EXPORTS[-1][0]} packets each"


run_scenario(check_blocklist)
