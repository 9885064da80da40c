"""Sends IPv4 and IPv6 scans, floods and steady traffic under faults, and checks what clients see.

Needs root, loop devices and a C compiler. --control injects no fault.
If the sender itself stalls across a close, a flood is split, and a source can be reported as missing.
"""

import argparse
import itertools
import pickle
import random
import signal
import time
from pathlib import Path

import delay_line
import history_check
import power
import traffic
from cluster import run_scenario, sleep_until, start_thread, wait_until
from history_recording import follow_results, poll_gateway, watch_processes
from wall_clock import set_wall_offset

LAYOUT = (
    '[layout]\nipv4_scope = "32.0.0.0/3"\nipv4_shard_count = 4\nipv4_row_capacity = 4096\n'
    'ipv6_scope = "2a00::/16"\nipv6_row_capacity = 4096\nmax_probed_port = 1023\n'
)
NODE_KINDS = "kill term power power pause short_pause cut cut_in cut_out delay empty old clock loss"
MEMBER_KINDS = "kill term power power pause short_pause short_pause cut cut_in delay delay clock"
RESTART_KINDS = ("kill", "term", "power", "empty", "old", "clock")


def inject_fault(cluster, process, kind, seconds, generator):
    fault = cluster.record("fault", process=process.name, kind=kind, detail="")
    fault.update(repair=None, healthy=None)
    if kind in RESTART_KINDS:
        if kind == "power":
            # The peers get no reset, as after a real loss of power.
            process.pause_process()
            process.block_peers()
            power.discard_unsynced_writes(process)
        process.stop_process(signal.SIGTERM if kind == "term" else signal.SIGKILL)
        if kind == "empty":
            process.erase_disk()
        elif kind == "old" and (process.directory / "copy").exists():
            process.restore_disk()
        elif kind == "term":
            process.save_disk()
        offset = generator.choice((0.06, 0.3, 0.7, 1.5, 7, 45, 3600)) * generator.choice((1, -1))
        if kind == "clock" and process.role == "aggregator":
            # At most one node of a group has a wrong clock.
            group = cluster.get_group(process.party)
            offset *= not any(cluster.clock_offsets.get(n.name) for n in group if n is not process)
        fault["detail"] = offset = offset if kind == "clock" else 0
        set_wall_offset(process, offset)
        cluster.clock_offsets[process.name] = offset
        time.sleep(seconds)
        if kind == "power":
            process.unblock_peers()
        process.start_process()
    elif kind in ("pause", "short_pause"):
        if kind == "short_pause":
            sleep_until(cluster.get_close(cluster.get_epoch()) - generator.uniform(0, 0.25))
            fault["time"], seconds = time.time(), generator.uniform(0.05, 0.9)
        process.pause_process()
        time.sleep(seconds)
        process.resume_process()
    elif kind == "delay":
        fault["detail"] = generator.choice(("from", "to")), generator.choice((0.04, 0.15, 0.35))
        with delay_line.delay_packets(process, *fault["detail"]):
            time.sleep(seconds + 3)
    else:
        directions = {"cut_in": ("input",), "cut_out": ("output",)}.get(kind, ("input", "output"))
        process.block_peers(None, directions, 20 if kind == "loss" else 100)
        time.sleep(seconds)
        process.unblock_peers()
    fault["repair"] = time.time()
    time.sleep(1.5 * (kind not in RESTART_KINDS))
    if wait_until(lambda: process.is_healthy() or time.sleep(0.2), 60):
        fault["healthy"] = time.time()
    else:
        fault["detail"] = fault["detail"], process.get_text("/healthz")


def run_lane(cluster, batches, kinds, max_idle_seconds, seed, deadline):
    """Injects faults into one list of processes of `batches` at a time."""
    generator = random.Random(seed)
    while True:
        time.sleep(generator.uniform(0.3, 1) * max_idle_seconds)
        limit = 0.8 if generator.random() < 0.7 else cluster.epoch_seconds
        sleep_until(cluster.get_close(cluster.get_epoch()) + generator.uniform(-0.1, limit))
        if time.time() > deadline:
            return
        batch, threads = generator.choice(batches), []
        if any(process.name in cluster.busy_names for process in batch):
            continue
        cluster.busy_names.update(process.name for process in batch)
        for process in batch:
            seconds = generator.choice(cluster.fault_seconds) * generator.uniform(0.8, 1.2)
            arguments = generator.choice(kinds.split()), seconds, random.Random(generator.random())
            threads.append(start_thread(inject_fault, cluster, process, *arguments))
        for thread in threads:
            thread.join()
        cluster.busy_names.difference_update(process.name for process in batch)


def list_lanes(cluster, profile):
    """The first node of group a, and the first member, are spared, to show their resource use."""
    groups = [[n for n in cluster.get_group(group) if n.name != "a1"] for group in "abc"]
    size = cluster.history[0]["voter_count"] // 2
    inputs = [p for p in cluster.gateways + cluster.collectors if p.party != "m01"]
    singles = [[process] for process in inputs]
    pairs = [[p for p in inputs if p.party == gateway.name] for gateway in cluster.gateways[1:]]
    node_lanes = [(list(itertools.combinations(group, size)), NODE_KINDS, 8) for group in groups]
    member_lanes = [(singles, MEMBER_KINDS, 5), (singles + pairs, MEMBER_KINDS, 5)]
    return {
        "none": [],
        "tolerated": node_lanes + member_lanes,
        "members": [*member_lanes, (singles, "short_pause delay", 2)],
        "power": [([list(cluster.processes.values())], "power", 30)],
        "node-power": [([cluster.nodes, *map(cluster.get_group, "abc")], "power", 12), *member_lanes],
    }[profile]


def run_load(cluster, arguments):
    cluster.hosts, cluster.source_labels, cluster.busy_names = {}, {}, set()
    cluster.clock_offsets = {}
    cluster.fault_seconds = [float(text) for text in arguments.fault_seconds.split(",")]
    for gateway in cluster.gateways:
        path = gateway.directory / "config.toml"
        replacement = f'address_space = ["{traffic.EXTRA_ADDRESS_SPACE}", '
        path.write_text(path.read_text().replace("address_space = [", replacement))
    for process in cluster.processes.values():
        power.create_image(process)
        set_wall_offset(process, 0)
    start_thread(traffic.Generator(cluster, arguments.seed).run_forever)
    cluster.start_all()
    cluster.wait_for_published()
    members = [gateway.name for gateway in cluster.gateways]
    cluster.record("begin", window_seconds=arguments.window_seconds, members=members)
    start_thread(watch_processes, cluster)
    for gateway in cluster.gateways:
        start_thread(follow_results, cluster, gateway)
        start_thread(poll_gateway, cluster, gateway)
    time.sleep(arguments.warm_up_seconds)
    deadline = time.time() + arguments.seconds
    threads = [
        start_thread(run_lane, cluster, *lane, arguments.seed * 100 + index, deadline)
        for index, lane in enumerate(list_lanes(cluster, arguments.profile))
    ]
    while time.time() < deadline or any(thread.is_alive() for thread in threads):
        time.sleep(max(1, min(60, deadline - time.time())))
        if time.time() < deadline:
            save_history(cluster, arguments.output)
    time.sleep(12)
    processes = cluster.processes.values()
    cluster.record("end", unhealthy={p.name: p.get_text("/healthz") for p in processes if not p.is_healthy()})
    for process in processes:
        for line in (process.directory / "log").read_text(errors="replace").splitlines():
            if "panicked" in line:
                cluster.record("panic", process=process.name, line=line)
    violation_count = history_check.check_history(*save_history(cluster, arguments.output))
    return violation_count > 0, f"{violation_count} violations"


def save_history(cluster, path):
    content = list(cluster.history), dict(cluster.hosts), dict(cluster.source_labels)
    if path:
        Path(path).write_bytes(pickle.dumps(content))
    return content


def run_main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 1, "seconds": 180, "profile": "tolerated", "epoch-seconds": 4, "members": 8}
    defaults |= {"nodes": 5, "voters": 5, "window-seconds": 24, "warm-up-seconds": 45, "output": ""}
    defaults["fault-seconds"] = "0.1,0.5,1.5,3,6,11"
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_const", const="none", dest="profile")
    arguments = parser.parse_args()
    run_scenario(
        lambda cluster, _: run_load(cluster, arguments),
        isolated=True,
        member_count=arguments.members,
        epoch_seconds=arguments.epoch_seconds,
        collector_count=2,
        node_count=arguments.nodes,
        voter_count=arguments.voters,
        retention="1m",
        settings=f"[detection]\nscan_window_seconds = {arguments.window_seconds}\n{LAYOUT}",
    )


run_main()
