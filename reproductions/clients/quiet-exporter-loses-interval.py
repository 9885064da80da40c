"""softflowd announces its sampling interval every 16 datagrams. When its flows become few, the interval expires, and a flood is missed unmarked.

--control sets `default_sampling_interval`, which an exporter that announces its interval should not need.
"""

import random
import threading
import time

from real_exporters import (
    ACK,
    PSH,
    SETTINGS,
    SYN,
    encode_tcp,
    open_link,
    set_common_space,
    start_exporter,
)
from testbed import (
    IS_CONTROL,
    SetupError,
    enter_namespaces,
    list_hosts,
    run_scenario,
    start_cluster,
)

INTERVAL, SOURCES = 11, [f"45.100.{index * 40}.7" for index in range(4)]


def send_frames(link, seconds, list_frames):
    start = time.monotonic()
    for step in range(seconds * 20):
        time.sleep(max(0, start + step / 20 - time.monotonic()))
        for frame in list_frames():
            link.send(frame)


def get_counters(gateway):
    return gateway.get_json("/v1/status")["intake"]["collectors"][0]["health"]["listeners"][0]["exporters"][0]["counters"]


def list_ordinary_frames():
    return [encode_tcp("45.250.1.1", "198.19.1.1", 443, random.randrange(1024, 65536), PSH | ACK, 100) for _ in range(130)]


def check_flood():
    enter_namespaces()
    link = open_link()
    with start_cluster(6, 10, SETTINGS) as cluster:
        for gateway in cluster.gateways[:3]:
            set_common_space(gateway, f'[[collector.exporters]]\naddress = "127.0.0.1"\ndefault_sampling_interval = {INTERVAL}' if IS_CONTROL else "")
            start_exporter(cluster, f"softflowd -d -c none -p pid -i tap1 -v 9 -s {INTERVAL} -n 127.0.0.1:{{port}} -t maxlife=5 -t expint=1", gateway.flow_address[1])
        time.sleep(1)
        send_frames(link, 75, list_ordinary_frames)
        # 400 SYNs a second from each source, against a threshold of 1,000.
        flood_frames = [encode_tcp(source, "198.18.1.9", 40000, 80, SYN) for source in SOURCES] * 20
        sender = threading.Thread(target=send_frames, args=(link, 72, lambda: flood_frames), daemon=True)
        sender.start()
        time.sleep(10)
        missed_epochs = []
        while sender.is_alive():
            result = cluster.wait_for_result(cluster.wait_for_next_epoch() - 1)
            if result["status"] != "published":
                raise SetupError(f"epoch {result['epoch']} is {result['status']}")
            print(result["epoch"], "hosts:", len(list_hosts(result)), "truncated:", result["truncated"], "partial:", result["partial_contributors"], "records without interval:", get_counters(gateway)["records_without_interval"])
            if not list_hosts(result) and sender.is_alive():
                missed_epochs.append(result["epoch"])
        if missed_epochs:
            return f"{len(missed_epochs)} published epochs lack the steady flood"


run_scenario(check_flood)
