"""A gateway's restart ends SodalisExporterSilent for good, although the exporter stays silent.

--control leaves out the restart. It needs prometheus, and takes 6 minutes because of the rule's range.
"""

import ipaddress
import socket
import threading
import time

from prometheus import Prometheus
from testbed import (
    IS_CONTROL,
    SetupError,
    encode_netflow_v5,
    run_scenario,
    start_cluster,
    wait_until,
)

HEALTHY_EXPORTER, FAILING_EXPORTER = "127.0.0.2", "127.0.0.3"


def send_datagrams(exporter, gateways, stop_event):
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as exporter_socket:
        exporter_socket.bind((exporter, 0))
        while not stop_event.wait(0.5):
            for gateway in gateways:
                record = (int(ipaddress.ip_address("45.9.9.9")), int(gateway.address_space[10]), 6, 443, 40000, 0x18, 10, 9000)
                exporter_socket.sendto(encode_netflow_v5([record]), gateway.flow_address)


def check_alert():
    with start_cluster(epoch_seconds=4) as cluster:
        reference_gateway, gateway = gateways = cluster.gateways[-2:]
        for each_gateway in gateways:
            each_gateway.original_config += '\n[[collector.exporters]]\naddress = "127.0.0.0/24"\n'
            each_gateway.restart_with_config()
        failure_event = threading.Event()
        for exporter, stop_event in ((HEALTHY_EXPORTER, cluster.stop_event), (FAILING_EXPORTER, failure_event)):
            threading.Thread(target=send_datagrams, args=(exporter, gateways, stop_event), daemon=True).start()
        prometheus = Prometheus(cluster, [each_gateway.description["http_addr"] for each_gateway in gateways], scrape_seconds=2)
        expression = f'increase(sodalis_collector_datagrams_total{{exporter="{FAILING_EXPORTER}"}}[1m]) > 0'
        wait_until(lambda: len(prometheus.query_series(expression)) == 2, 30, "the exporter's series")
        failure_event.set()
        time.sleep(1)
        if not IS_CONTROL:
            gateway.restart_with_config()
        time.sleep(320)

        def list_firing_alerts(alert_gateway):
            expression = f'ALERTS{{alertstate="firing",instance="{alert_gateway.description["http_addr"]}"}}'
            return [series["metric"]["alertname"] for series in prometheus.query_series(expression)]

        print("reference gateway:", list_firing_alerts(reference_gateway), "tested gateway:", list_firing_alerts(gateway))
        print("its problems:", gateway.get_json("/v1/status")["problems"])
        if "SodalisExporterSilent" not in list_firing_alerts(reference_gateway):
            raise SetupError("the alert does not fire for the reference gateway")
        if "SodalisExporterSilent" not in list_firing_alerts(gateway):
            return f"{FAILING_EXPORTER} has been silent for over 5 minutes, and SodalisExporterSilent does not fire"


run_scenario(check_alert)
