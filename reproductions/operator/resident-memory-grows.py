"""The resident memory of nodes and gateways grows while single nodes and gateways are paused.

--control pauses nothing.
"""

import random
import signal
import statistics
import time
from pathlib import Path

from consortium_harness import IS_CONTROL, run_scenario

WARM_UP_SECONDS, FAULT_SECONDS = 30, 120
MAX_GROWTH_FACTOR = 1.1


def measure_mean_mib(processes):
    return statistics.mean(int(Path(f"/proc/{process.child.pid}/statm").read_text().split()[1]) // 256 for process in processes)


def run_pauses(consortium):
    consortium.found_consortium(layout="")
    consortium.wait_for_publication()
    time.sleep(WARM_UP_SECONDS)
    roles = {"node": list(consortium.nodes.values()), "gateway": list(consortium.gateways.values())}
    initial = {role: measure_mean_mib(processes) for role, processes in roles.items()}
    generator, deadline = random.Random(1), time.monotonic() + FAULT_SECONDS
    while time.monotonic() < deadline:
        consortium.sleep_until_epoch(consortium.get_current_epoch() + 1, generator.uniform(0, 0.2))
        paused = [] if IS_CONTROL else [generator.choice(processes) for processes in roles.values()]
        for process in paused:
            process.child.send_signal(signal.SIGSTOP)
        time.sleep(generator.uniform(0.3, 5))
        for process in paused:
            process.child.send_signal(signal.SIGCONT)
    consortium.wait_for_publication()
    sizes = {role: (round(initial[role]), round(measure_mean_mib(processes))) for role, processes in roles.items()}
    return any(last > MAX_GROWTH_FACTOR * first for first, last in sizes.values()), f"mean resident MiB before and after: {sizes}"


run_scenario(run_pauses, epoch_seconds=4)
