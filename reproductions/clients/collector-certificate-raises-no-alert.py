"""SodalisCertificateExpiring cannot fire for a separate collector, whose transport metrics lack the prefix `sodalis_`.

It evaluates the alert's expression with 3 years in place of 30 days, which every certificate meets. --control scrapes a gateway. It needs Prometheus.
"""

import json
import re

from prometheus import Prometheus, find_alert_rules
from testbed import IS_CONTROL, run_scenario, start_cluster


def check_alert():
    expression = re.search(r"SodalisCertificateExpiring\s+expr: (.*)", find_alert_rules().read_text())[1].replace("30 * 86400", "1095 * 86400")
    with start_cluster(options=["--collectors-per-member", "2"]) as cluster:
        processes = json.loads((cluster.directory / "cluster" / "cluster.json").read_text())["processes"]
        target = next(process for process in processes if process["role"] == ("gateway" if IS_CONTROL else "collector"))
        prometheus = Prometheus(cluster, [target["http_addr"]], 1)
        print([series["metric"]["__name__"] for series in prometheus.query_series('{__name__=~".+", __name__!~"sodalis_.*|scrape_.*|up|ALERTS.*"}')])
        if not prometheus.query_series(expression):
            return f"`{expression}` has no series for {target['name']}"


run_scenario(check_alert)
