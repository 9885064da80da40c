"""Runs Prometheus with a configuration of its own, and the rules of deploy/alerts.yml."""

import json
import os
import subprocess
import urllib.parse
from pathlib import Path

from testbed import BINARY, OPENER, SetupError, wait_until


def find_alert_rules():
    """Returns SODALIS_ALERTS, or else deploy/alerts.yml of the checkout that has the binary or the working directory."""
    paths = [directory / "deploy/alerts.yml" for directory in [*Path(BINARY).parents, Path.cwd()]]
    if "SODALIS_ALERTS" in os.environ:
        paths = [Path(os.environ["SODALIS_ALERTS"]).resolve()]
    for path in paths:
        if path.exists():
            return path
    raise SetupError("set SODALIS_ALERTS to the path of deploy/alerts.yml")


class Prometheus:
    def __init__(self, cluster, targets, scrape_seconds):
        self.address = f"127.0.0.1:{int(os.environ.get('BASE_PORT', '22000')) + 98}"
        config_path = cluster.directory / "prometheus.yml"
        config_path.write_text(json.dumps({
            "global": {"scrape_interval": f"{scrape_seconds}s", "evaluation_interval": "1s"},
            "rule_files": [str(find_alert_rules())],
            "scrape_configs": [{"job_name": "sodalis", "static_configs": [{"targets": targets}]}],
        }))
        cluster.children.append(subprocess.Popen(
            ["prometheus", f"--config.file={config_path}", f"--storage.tsdb.path={cluster.directory / 'tsdb'}",
             f"--web.listen-address={self.address}"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        wait_until(lambda: len(self.query_series("up == 1")) == len(targets), 60, "the first scrapes", 0.5)

    def query_series(self, expression):
        url = f"http://{self.address}/api/v1/query?{urllib.parse.urlencode({'query': expression})}"
        try:
            with OPENER.open(url, timeout=5) as response:
                return json.load(response)["data"]["result"]
        except OSError:
            return []

    def list_fired_alerts(self):
        """Returns the names of the alerts that have fired at any time."""
        return {series["metric"]["alertname"] for series in self.query_series('last_over_time(ALERTS{alertstate="firing"}[1h])')}
