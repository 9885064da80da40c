"""SodalisEpochsFailing misses a gateway's first run of failed epochs, because the counter's series starts with them.

--control lets epochs fail before Prometheus starts, so that the series exists. It needs prometheus.
"""

import time

from prometheus import Prometheus
from testbed import IS_CONTROL, SetupError, run_scenario, start_cluster, wait_until


def count_failed_epochs(gateway):
    return sum(result["status"] == "failed" for result in gateway.get_lines("/v1/epochs?summary=true"))


def fail_epochs(cluster, outage_seconds):
    """Pauses the aggregators, and returns the number of epochs that fail."""
    gateway = cluster.gateways[0]
    previous_count = count_failed_epochs(gateway)
    with cluster.pause_aggregators():
        time.sleep(outage_seconds)
    cluster.wait_for_result(cluster.wait_for_next_epoch())
    return count_failed_epochs(gateway) - previous_count


def check_alert():
    with start_cluster() as cluster:
        cluster.active_scanners.add("45.1.1.7")
        cluster.release_scanners(["45.1.1.7"])
        gateway = cluster.gateways[0]
        if IS_CONTROL:
            fail_epochs(cluster, 24)
        if bool(count_failed_epochs(gateway)) != IS_CONTROL:
            raise SetupError("unexpected number of failed epochs before the outage")
        prometheus = Prometheus(cluster, [gateway.description["http_addr"]], scrape_seconds=5)
        wait_until(lambda: prometheus.query_series("sodalis_gateway_results_total"), 20, "the counter")
        failed_count = fail_epochs(cluster, 40)
        if failed_count < 6:
            raise SetupError(f"only {failed_count} epochs failed")
        time.sleep(15)
        samples = prometheus.query_series('sodalis_gateway_results_total{status="failed"}[5m]')
        alerts = prometheus.list_fired_alerts()
        print("samples:", [value for _, value in samples[0]["values"]], "alerts:", sorted(alerts))
        if "SodalisEpochsFailing" not in alerts:
            return f"{failed_count} epochs failed in a row, and SodalisEpochsFailing did not fire"


run_scenario(check_alert)
