#!/usr/bin/env python3
"""Runs reproductions of bugs, and prints their outcomes. No outcome is an error."""

import argparse
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from queue import Queue

ROOT = Path(__file__).resolve().parent
CPUS_PER_SCRIPT = 4
PORTS_PER_SCRIPT = 2000
FIRST_PORT = 10_000
# Keeps every port below Linux's ephemeral range.
MAX_PARALLEL_COUNT = 11
TIMEOUT_SECONDS = 420
OUTCOMES = {0: "passed", 1: "showed its bug"}


def run_script(script: Path, binary: Path, slot_index: int, cpus: list[int]) -> str:
    slot_cpus = cpus[slot_index * CPUS_PER_SCRIPT :][:CPUS_PER_SCRIPT]
    # Runs on different CPUs use different ports.
    port_index = slot_cpus[0] // CPUS_PER_SCRIPT % MAX_PARALLEL_COUNT
    environment = {
        # Several clusters on one disk can stall its fsync, which fails epochs without any trigger.
        "TMPDIR": "/dev/shm",
        **os.environ,
        "SODALIS_BINARY": str(binary.resolve()),
        "SODALIS_ALERTS": str(ROOT.parent / "deploy/alerts.yml"),
        "BASE_PORT": str(FIRST_PORT + PORTS_PER_SCRIPT * port_index),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    command = ["timeout", "-k", "10", str(TIMEOUT_SECONDS), "taskset", "-c"]
    command += [",".join(map(str, slot_cpus)), sys.executable, str(script)]
    # A process that outlived the script would keep a pipe open.
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.run(command, env=environment, stdout=log, stderr=log, check=False)
        log.seek(0)
        last_line = log.read().strip().rpartition("\n")[2]
    outcome = OUTCOMES.get(process.returncode, "no verdict")
    return f"{outcome}: {script.relative_to(ROOT)}: {last_line[:200]}"


def run_command() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path, help="the sodalis program")
    parser.add_argument("scripts", type=Path, nargs="*", help="default: all")
    arguments = parser.parse_args()
    # The other files are modules, whose names have no hyphen.
    scripts = [path.resolve() for path in arguments.scripts] or sorted(ROOT.glob("*/*-*.py"))
    cpus = sorted(os.sched_getaffinity(0))
    slot_count = min(max(1, len(cpus) // CPUS_PER_SCRIPT), MAX_PARALLEL_COUNT)
    free_slots: Queue[int] = Queue()
    for index in range(slot_count):
        free_slots.put(index)

    def run_in_free_slot(script: Path) -> None:
        slot_index = free_slots.get()
        try:
            print(run_script(script, arguments.binary, slot_index, cpus), flush=True)
        finally:
            free_slots.put(slot_index)

    with ThreadPoolExecutor(slot_count) as pool:
        list(pool.map(run_in_free_slot, scripts))


if __name__ == "__main__":
    run_command()
