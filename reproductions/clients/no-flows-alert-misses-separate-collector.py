"""SodalisNoFlows does not fire for a restarted gateway without flows if a separate collector had records before that start.

The exporter still sends templates, so no other alert fires. --control uses the embedded collector. It needs Prometheus.
"""

import json
import struct
import time

from prometheus import Prometheus
from testbed import IS_CONTROL, SetupError, encode_netflow_v5, run_scenario, start_cluster

# An IPFIX template set with the source and destination address.
TEMPLATE_SET = struct.pack("!8H", 2, 16, 256, 2, 8, 4, 12, 4)
DURATION_SECONDS = 150


def check_alerts():
    with start_cluster(epoch_seconds=10, options=["--collectors-per-member", "2"]) as cluster:
        processes = json.loads((cluster.directory / "cluster" / "cluster.json").read_text())["processes"]
        gateway, collector = cluster.gateways[0], next(process for process in processes if process["role"] == "collector")
        address = gateway.flow_address if IS_CONTROL else ("127.0.0.1", int(collector["flow_addr"].rsplit(":", 1)[1]))
        cluster.socket.sendto(encode_netflow_v5([(0x2D010107, int(gateway.address_space[1]), 6, 443, 50000, 0x18, 1, 100)]), address)
        time.sleep(25)
        gateway.restart_with_config()
        prometheus = Prometheus(cluster, [gateway.description["http_addr"]], 5)
        for _ in range(DURATION_SECONDS // 5):
            cluster.socket.sendto(struct.pack("!HHIII", 10, 16 + len(TEMPLATE_SET), int(time.time()), 0, 1) + TEMPLATE_SET, address)
            time.sleep(5)
        status, text, _ = gateway.send_request("/healthz")
        alerts = {series["metric"]["alertname"] for series in prometheus.query_series("ALERTS")}
        print(f"/healthz: {status} {text.strip()}\npending or firing: {alerts}")
        if "no flow record" not in text:
            raise SetupError("the gateway does not report no_flows")
        if "SodalisNoFlows" not in alerts:
            return "the gateway is unhealthy with no_flows, and SodalisNoFlows is neither pending nor firing"


run_scenario(check_alerts)
