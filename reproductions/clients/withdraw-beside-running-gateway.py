"""After `gateway --withdraw` beside a running gateway, the gateway writes the routes to the file again, but never reloads BIRD.

The unit runs that command whenever its own process exits, also if that is because another one has the data directory. --control omits the command.
It needs BIRD.
"""

import subprocess
import time

from consumers import Bird
from testbed import BINARY, IS_CONTROL, run_scenario, start_cluster, wait_until

SCANNER = "45.1.1.7"


def check_routes():
    with start_cluster() as cluster:
        gateway, directory = cluster.gateways[-1], cluster.directory
        bird = Bird(cluster, gateway.name, directory)
        wait_until(bird.socket_path.exists, 10, "the control socket")
        gateway.restart_with_config(
            f'[blocklist]\nenforce = true\n[[blocklist.outputs]]\nformat = "bird"\npath = "{directory}/bird"\n'
            f'command = ["birdc", "-s", "{bird.socket_path}", "configure"]')
        cluster.active_scanners.add(SCANNER)
        wait_until(bird.read_routes, 30, "the route")
        if not IS_CONTROL:
            process = subprocess.run([BINARY, "gateway", "--withdraw", "--config", gateway.config_path], check=False, capture_output=True, text=True)
            print("withdraw:", process.returncode, process.stderr.strip())
        time.sleep(20)
        output = gateway.get_json("/v1/status")["blocklist_outputs"][0]
        print(f"status: {output}\nin the file: {SCANNER in (directory / 'bird').read_text()}; in BIRD: {bird.read_routes()}")
        if not bird.read_routes() and not output["error"]:
            return "BIRD has no route after 10 epochs that released the source, and the gateway reports the output as applied"


run_scenario(check_routes)
