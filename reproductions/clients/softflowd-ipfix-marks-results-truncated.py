"""With the manual's softflowd command at three members, results are `truncated` although no datagram is lost or reordered.

softflowd's IPFIX sequence number includes the records of its own datagram, so after its start a longer datagram looks like a gap.
--control exports NetFlow v9.
"""

import time

from real_exporters import SYN, encode_tcp, open_link, set_common_space, start_exporter
from testbed import IS_CONTROL, SetupError, enter_namespaces, run_scenario, start_cluster

# Probes in each round. The rise precedes the first step back of the sequence number.
PROBE_COUNTS = [2, 9, 2]


def check_results():
    enter_namespaces()
    link = open_link()
    with start_cluster(member_count=6, epoch_seconds=2) as cluster:
        for gateway in cluster.gateways[:3]:
            set_common_space(gateway)
            command = f"softflowd -d -c none -p pid -i tap1 -v {9 if IS_CONTROL else 10} -n 127.0.0.1:{{port}} -t maxlife=5 -t expint=1"
            start_exporter(cluster, command, gateway.flow_address[1])
        time.sleep(3)
        first_epoch = cluster.wait_for_next_epoch()
        for round_index, probe_count in enumerate(PROBE_COUNTS):
            for index in range(probe_count):
                link.send(encode_tcp("45.2.2.7", f"198.18.{130 + round_index}.{index}", 40000, 23, SYN))
            # libpcap delivers only full buffers. softflowd ignores these frames, which are not IP.
            for _ in range(5000):
                link.send(bytes(12) + b"\x88\xb5" + bytes(200))
            time.sleep(3)
        time.sleep(12)
        counters = gateway.get_json("/v1/status")["intake"]["collectors"][0]["health"]["listeners"][0]["exporters"][0]["counters"]
        if counters["records"] != sum(PROBE_COUNTS):
            raise SetupError(f"{counters['records']} of {sum(PROBE_COUNTS)} records have arrived")
        epochs = [result["epoch"] for result in gateway.get_lines(f"/v1/epochs?after={first_epoch}") if result["truncated"]]
        for epoch in epochs:
            print(f"after {(epoch - first_epoch) * 2} s: truncated, losses", [loss["cause"] for loss in gateway.get_json(f"/v1/submissions/{epoch}")["losses"]])
        if epochs:
            return f"{len(epochs)} results are truncated, although all {counters['records']} records have arrived"


run_scenario(check_results)
