"""If all clocks of one group are wrong, SodalisClockSkew fires nowhere.

--control gives only one node the wrong clock. --ahead sets it 30 s ahead instead of 30 s behind. It needs libfaketime and prometheus.
"""

import glob
import os
import signal
import subprocess
import sys
import time

from prometheus import Prometheus
from testbed import IS_CONTROL, SetupError, is_running, run_scenario, start_cluster, wait_until


def check_alert():
    libraries = glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1") + glob.glob("/usr/lib*/faketime/libfaketimeMT.so.1")
    if not libraries:
        raise SetupError("libfaketime is not installed")
    environment = {**os.environ, "LD_PRELOAD": libraries[0], "FAKETIME": "+30" if "--ahead" in sys.argv else "-30",
                   "DONT_FAKE_MONOTONIC": "1", "TOKIO_WORKER_THREADS": "2"}
    with start_cluster() as cluster:
        cluster.release_scanners(["45.1.1.7"])
        nodes = [node for node in cluster.aggregators if node["name"].startswith("b")]
        for node in nodes[:1] if IS_CONTROL else nodes:
            os.kill(node["pid"], signal.SIGTERM)
            wait_until(lambda pid=node["pid"]: not is_running(pid), 30, f"the exit of {node['name']}")
            cluster.children.append(subprocess.Popen(node["command"], env=environment, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
            time.sleep(2)
        targets = [node["http_addr"] for node in cluster.aggregators] + [cluster.gateways[0].description["http_addr"]]
        prometheus = Prometheus(cluster, targets, scrape_seconds=2)
        time.sleep(40)
        skews = prometheus.query_series("sodalis_clock_skew_seconds or sodalis_gateway_clock_skew_seconds")
        print("skews:", [series["value"][1] for series in skews])
        epochs = cluster.gateways[0].get_json("/v1/status")["epochs"][-5:]
        print("epochs:", [(epoch.get("reason", epoch["status"]), epoch["latency_ms"]) for epoch in epochs])
        # A pending alert fires after 5 minutes.
        if not prometheus.query_series('ALERTS{alertname="SodalisClockSkew"}'):
            return "the clocks of group b are 30 s wrong, and SodalisClockSkew is not even pending"


run_scenario(check_alert)
