"""Injects one tolerated event during one tolerated condition, and checks what clients observe.

The groups have non-voters, each member has a separate collector, and each disk is ext4, which loses its
unsynced writes with its power. Needs root, loop devices and a C compiler. --control injects no fault.
`--pairs` is a list of CONDITION:EVENT; by default they are drawn at random.
"""

import argparse
import contextlib
import itertools
import json
import os
import pickle
import random
import subprocess
import threading
import time
from pathlib import Path

import delay_line
import history_check
import power
import traffic
from cluster import BINARY, run_scenario, start_thread, wait_until
from combined_faults import (
    finish_fault,
    record_fault,
    restart_process,
    run_threads,
    save_disks,
    wait_for_close,
)
from history_recording import follow_results, poll_gateway, watch_processes
from wall_clock import set_wall_offset

LAYOUT = (
    '[layout]\nipv4_scope = "32.0.0.0/3"\nipv4_shard_count = 8\nipv4_row_capacity = 4096\n'
    'ipv6_scope = "2a00::/16"\nipv6_row_capacity = 4096\nmax_probed_port = 1023\n'
)
RESTART_KINDS = ("kill", "term", "power", "power", "empty", "old")
# Only `--pairs` selects these and the MTU conditions, because some events cannot run during them.
EXPLICIT_CONDITIONS = ("group-down", "hung-disks", "slow-links")
OUTAGE_EVENTS = ("group-power", "voter-power", "all-power", "repeated-power")


def find_leader(cluster, group):
    def find_node():
        nodes = cluster.get_group(group)
        return next((node for node in nodes if node.get_metric("sodalis_raft_is_leader") == 1), None)

    return wait_until(find_node, 20, f"leader of group {group}")


def inject_fault(cluster, process, kind, seconds):
    if kind != "power":
        return restart_process(cluster, process, kind, seconds)
    fault = record_fault(cluster, process.name, kind)
    process.pause_process()
    process.block_peers()
    power.discard_unsynced_writes(process)
    time.sleep(seconds)
    process.unblock_peers()
    process.start_process()
    return finish_fault(fault, process)


def inject_faults(cluster, processes, kinds):
    wait_for_close(cluster)
    run_threads((inject_fault, cluster, p, random.choice(kinds), random.choice((0, 0.5, 2, 5))) for p in processes)


@contextlib.contextmanager
def block_links(cluster, sources, targets, action="drop", is_symmetric=True):
    first, second = (", ".join(process.host for process in side) for side in (sources, targets))
    pairs = [(first, second), (second, first)][: 1 + is_symmetric]
    rules = "".join(f"ip saddr {{ {a} }} ip daddr {{ {b} }} {action}\n" for a, b in pairs)
    cluster.run_on_bridge("nft", "-f", "-", input=f"table ip links {{\nchain c {{\ntype filter hook forward priority 0;\n{rules}}}\n}}\n")
    yield
    cluster.run_on_bridge("nft", "delete table ip links")


@contextlib.contextmanager
def shift_clocks(processes, seconds):
    for process in processes:
        set_wall_offset(process, seconds)
    yield
    for process in processes:
        set_wall_offset(process, 0)


@contextlib.contextmanager
def stop_processes(cluster, processes):
    faults = [record_fault(cluster, process.name, "down") for process in processes]
    with block_links(cluster, processes, cluster.processes.values()):
        for process in processes:
            process.stop_process()
        yield
    for process in processes:
        process.start_process()
    run_threads((finish_fault, *pair) for pair in zip(faults, processes, strict=True))


@contextlib.contextmanager
def fill_disks(processes):
    for process in processes:
        with open(process.data_directory / "filler", "wb", buffering=0) as filler:
            for length in (1 << 24, 1 << 18, 1 << 12):
                with contextlib.suppress(OSError):
                    while True:
                        os.posix_fallocate(filler.fileno(), os.fstat(filler.fileno()).st_size, length)
    yield
    for process in processes:
        (process.data_directory / "filler").unlink(missing_ok=True)


@contextlib.contextmanager
def freeze_disks(processes):
    try:
        for process in processes:
            subprocess.run(["fsfreeze", "--freeze", process.data_directory], check=True)
        yield
    finally:
        for process in processes:
            subprocess.run(["fsfreeze", "--unfreeze", process.data_directory], check=False)


@contextlib.contextmanager
def limit_rates(processes):
    for process in processes:
        process.limit_rate(random.choice((1, 5, 20)))
    yield
    for process in processes:
        process.remove_rate_limit()


@contextlib.contextmanager
def drop_connections(cluster, processes, peers):
    """Drops the packets of the current connections, as a firewall does that has lost its state."""
    hosts, pairs = {peer.host for peer in peers}, set()
    for process in processes:
        for line in process.run_command("ss", "-Htn").stdout.splitlines():
            local, remote = (field.replace(":", " . ") for field in line.split()[3:5])
            if remote.split()[0] in hosts:
                pairs |= {f"{local} . {remote}", f"{remote} . {local}"}
    match = f"ip saddr . tcp sport . ip daddr . tcp dport {{ {', '.join(pairs)} }} drop"
    with block_links(cluster, cluster.processes.values(), cluster.processes.values(), match, False):
        yield


@contextlib.contextmanager
def pause_periodically(cluster, processes, pause_seconds, run_seconds):
    faults, stop = [record_fault(cluster, p.name, "periodic-pause") for p in processes], threading.Event()

    def pause_until_stopped(process):
        while not stop.wait(run_seconds * random.uniform(0.5, 1.5)):
            process.pause_process()
            time.sleep(pause_seconds * random.uniform(0.5, 1.5))
            process.resume_process()

    threads = [start_thread(pause_until_stopped, process) for process in processes]
    yield
    stop.set()
    for thread, fault in zip(threads, faults, strict=True):
        thread.join()
        finish_fault(fault)


@contextlib.contextmanager
def record_condition(cluster, processes, condition):
    faults = [record_fault(cluster, process.name, "condition") for process in processes]
    with condition:
        yield
    run_threads((finish_fault, *pair) for pair in zip(faults, processes, strict=True))


def list_partial_conditions(cluster, groups, gateway):
    """Faults after which a process or a group still does part of its work."""
    first, third = cluster.get_group(groups[0]), cluster.get_group(groups[2])
    collector, everyone = cluster[gateway.name + "-c1"], list(cluster.processes.values())
    outsiders = [process for process in everyone if process not in first]
    syn, large = "tcp flags & (syn | ack) == syn drop", "ip length > 1400 drop"

    def list_leaders():
        return [find_leader(cluster, group) for group in groups]

    def affect_link(condition):
        return record_condition(cluster, [collector], condition)

    return {
        "group-hung-disks": lambda: record_condition(cluster, third, freeze_disks(third)),
        "group-full-disks": lambda: record_condition(cluster, third, fill_disks(third)),
        "group-paused": lambda: pause_periodically(cluster, third, 1, 0.5),
        "group-mtu": lambda: record_condition(cluster, first, block_links(cluster, first, outsiders, large)),
        "group-no-ingress": lambda: record_condition(cluster, first, block_links(cluster, outsiders, first, syn, False)),
        "group-no-egress": lambda: record_condition(cluster, first, block_links(cluster, first, outsiders, syn, False)),
        "group-state-loss": lambda: drop_connections(cluster, first, outsiders),
        "leaders-state-loss": lambda: drop_connections(cluster, list_leaders(), everyone),
        "leaders-no-ingress": lambda: block_links(cluster, everyone, list_leaders(), syn, False),
        "leaders-no-egress": lambda: block_links(cluster, list_leaders(), everyone, syn, False),
        "leaders-paused": lambda: pause_periodically(cluster, list_leaders(), 0.6, 0.6),
        "non-voters-paused": lambda: pause_periodically(cluster, list_last_nodes(cluster), 0.45, 0.05),
        "voter-link": lambda: block_links(cluster, cluster.voters[groups[0]][:1], cluster.voters[groups[0]][1:2]),
        "gateway-two-groups": lambda: block_links(cluster, [gateway], first + third),
        "collector-mtu": lambda: affect_link(block_links(cluster, [collector], [gateway], large)),
        "collector-loss": lambda: affect_link(block_links(cluster, [collector], [gateway], "numgen random mod 100 < 15 drop")),
        "collector-rate": lambda: affect_link(limit_rates([collector])),
        "collector-delay": lambda: affect_link(delay_line.delay_packets(collector, random.choice(("from", "to")), random.choice((0.3, 0.6, 0.9)))),
        "collector-state-loss": lambda: affect_link(drop_connections(cluster, [collector], [gateway])),
        "collector-reset": lambda: affect_link(block_links(cluster, [collector], [gateway], "numgen random mod 300 < 1 meta l4proto tcp reject with tcp reset")),
    }


def list_minority(cluster, group):
    leader, voters = find_leader(cluster, group), cluster.voters[group]
    return [leader, *random.sample([node for node in voters if node is not leader], len(voters) // 2 - 1)]


def list_non_voters(cluster, group):
    return [node for node in cluster.get_group(group) if node not in cluster.voters[group]]


def list_last_nodes(cluster):
    """These never become voters."""
    return [cluster.get_group(group)[-1] for group in "abc"]


def change_voters(cluster, group):
    leader, nodes = find_leader(cluster, group), cluster.get_group(group)[:-1]
    voters = random.sample([node for node in nodes if node is not leader], len(cluster.voters[group]))
    wait_for_close(cluster)
    names, path = [node.name for node in voters], voters[0].directory / "config.toml"
    result = voters[0].run_command(BINARY, "group", "set-voters", *names, "--config", path, check=False)
    if result.returncode:
        return print("set-voters:", result.stderr[:200])
    cluster.voters[group] = voters
    table = "[voters]\n" + "".join(f'{node.name} = "{node.host}:{node.port}"\n' for node in voters)
    for node in cluster.get_group(group):
        path = node.directory / "config.toml"
        path.write_text(path.read_text().split("[voters]")[0] + table)
    return None


def restart_with_wrong_clock(cluster, processes):
    with shift_clocks(processes, random.choice((-3600, -40, -5, 5, 40, 3600))):
        inject_faults(cluster, processes, ("power",))
        time.sleep(2 * cluster.epoch_seconds)


def list_powered_processes(cluster):
    return [p for p in cluster.processes.values() if p.is_expected_up and p.party != cluster.gateways[-1].name]


def cut_power_twice(cluster):
    """The second loss of power occurs during the recovery from the first."""
    processes = list_powered_processes(cluster)
    wait_for_close(cluster)
    faults = [record_fault(cluster, process.name, "power") for process in processes]
    for process in processes:
        process.pause_process()
    run_threads((power.discard_unsynced_writes, process) for process in processes)
    for process in processes:
        process.start_process()
    time.sleep(random.uniform(0.3, 3))
    run_threads((inject_fault, cluster, process, "power", random.choice((0, 2))) for process in processes)
    for fault in faults:
        finish_fault(fault)


def list_conditions(cluster, groups, gateway):
    first, second, _ = map(cluster.get_group, groups)
    collector = cluster[gateway.name + "-c1"]
    outsiders = [process for process in cluster.processes.values() if process not in first]
    return {
        "none": contextlib.nullcontext,
        "leader-external": lambda: block_links(cluster, [find_leader(cluster, groups[0])], outsiders),
        "leader-external-mtu": lambda: block_links(cluster, [find_leader(cluster, groups[0])], outsiders, "ip length > 1400 drop"),
        "non-voter-external-mtu": lambda: block_links(cluster, first[-1:], outsiders, "ip length > 1400 drop"),
        "leader-mtu": lambda: block_links(cluster, [find_leader(cluster, groups[0])], cluster.processes.values(), "ip length > 1400 drop"),
        "leader-external-loss": lambda: block_links(cluster, [find_leader(cluster, groups[0])], outsiders, "numgen random mod 100 < 30 drop"),
        "group-down": lambda: stop_processes(cluster, cluster.voters[groups[2]]),
        "hung-disks": lambda: freeze_disks([node for group in groups for node in list_minority(cluster, group)]),
        "slow-links": lambda: limit_rates([find_leader(cluster, group) for group in groups]),
        "partition": lambda: block_links(cluster, first, second),
        "one-way": lambda: block_links(cluster, first, second, is_symmetric=False),
        "reject": lambda: block_links(cluster, first, second, "reject with icmp type net-unreachable"),
        "mtu": lambda: block_links(cluster, first, second, "ip length > 1400 drop"),
        "gateway-mtu": lambda: block_links(cluster, [gateway], first, "ip length > 1400 drop"),
        "gateway-partition": lambda: block_links(cluster, [gateway], first),
        "gateway-reject": lambda: block_links(cluster, [gateway], first, "reject with icmp type net-unreachable"),
        "gateway-voters": lambda: block_links(cluster, [gateway], list(itertools.chain(*cluster.voters.values()))[1:]),
        "leader-link": lambda: block_links(cluster, [find_leader(cluster, groups[0])], list_non_voters(cluster, groups[0])),
        "split-group": lambda: block_links(cluster, first[:-1], first[-1:]),
        "clocks-ahead": lambda: shift_clocks(first, random.choice((3, 30, 3600))),
        "clocks-behind": lambda: shift_clocks(first, -random.choice((3, 30, 3600))),
        "non-voters-down": lambda: stop_processes(cluster, list_last_nodes(cluster)),
        "gateway-down": lambda: stop_processes(cluster, cluster.gateways[-1:]),
        "non-voters-full": lambda: fill_disks(list_last_nodes(cluster)),
        "member-full": lambda: fill_disks([gateway, collector]),
        "non-voter-delay": lambda: delay_line.delay_packets(first[-1], "to", 0.15),
    }


def list_events(cluster, groups, gateway):
    collector = cluster[gateway.name + "-c1"]
    kinds = (*RESTART_KINDS, "pause", "cut")
    return {
        "none": lambda: time.sleep(3 * cluster.epoch_seconds),
        "leaders": lambda: inject_faults(cluster, [find_leader(cluster, g) for g in groups], kinds),
        "minorities": lambda: inject_faults(cluster, [n for g in groups for n in list_minority(cluster, g)], kinds),
        "non-voters": lambda: inject_faults(cluster, [list_non_voters(cluster, g)[0] for g in groups], kinds),
        "set-voters": lambda: run_threads((change_voters, cluster, g) for g in groups[:2]),
        "gateway": lambda: inject_faults(cluster, [gateway], ("kill", "term", "power")),
        "collector": lambda: inject_faults(cluster, [collector], ("kill", "term", "power", "cut")),
        "member-clock": lambda: restart_with_wrong_clock(cluster, [gateway, collector]),
        "group-power": lambda: inject_faults(cluster, [n for n in cluster.get_group(groups[0]) if n.is_expected_up], ("power",)),
        "voter-power": lambda: inject_faults(cluster, list(itertools.chain(*cluster.voters.values())), ("power",)),
        "all-power": lambda: inject_faults(cluster, list_powered_processes(cluster), ("power",)),
        "repeated-power": lambda: cut_power_twice(cluster),
    }


def run_episode(cluster, condition, event):
    """Returns the number of violations, or None if the cluster does not recover."""
    groups, gateway = random.sample("abc", 3), random.choice(cluster.gateways[1:-1])
    first_epoch, first_index = cluster.get_epoch(), len(cluster.history)
    conditions = list_conditions(cluster, groups, gateway) | list_partial_conditions(cluster, groups, gateway)
    with conditions[condition]():
        time.sleep(random.uniform(0, cluster.epoch_seconds))
        list_events(cluster, groups, gateway)[event]()
        epoch = cluster.get_epoch() + ("gateway" in event)
        is_stalled = not cluster.get_result(epoch, timeout=2 * cluster.epoch_seconds + 30)
    epoch = cluster.get_epoch()

    def is_complete():
        result = cluster.gateways[0].get_json("/v1/epochs/latest?summary=true") or {"epoch": 0}
        return result["epoch"] >= epoch and len(result["contributors"]) == len(cluster.gateways)

    is_recovered = wait_until(is_complete, 50)
    text = cluster.gateways[0].get_text(f"/v1/epochs?after={first_epoch - 1}&summary=true")[1]
    excused = {gateway.name} if event in ("gateway", "member-clock") else set()
    excused |= {cluster.gateways[-1].name} if condition == "gateway-down" else set()
    outcomes, violation_count = [], int(is_stalled)
    for result in map(json.loads, text.splitlines()):
        absent = {g.name for g in cluster.gateways} - set(result["contributors"])
        violation_count += bool(absent - excused) and event not in OUTAGE_EVENTS and condition != "group-down"
        outcomes.append(f"{result.get('reason') or ','.join(sorted(absent))}@{(result['latency_ms'] or 0) / 1000:.1f}")
    faults = [f"{e['process']}:{e['kind']}" for e in cluster.history[first_index:] if e["event"] == "fault"]
    print("VIOLATION" if violation_count else "ok", f"{condition}:{event}", "".join(groups), gateway.name, first_epoch, *outcomes, "|", *faults[:7], flush=True)
    return violation_count if is_recovered else None


def run_load(cluster, arguments):
    random.seed(arguments.seed)
    cluster.hosts, cluster.source_labels = {}, {}
    cluster.voters = {group: cluster.get_group(group)[: arguments.voters] for group in "abc"}
    for gateway in cluster.gateways:
        path = gateway.directory / "config.toml"
        path.write_text(path.read_text().replace("address_space = [", f'address_space = ["{traffic.EXTRA_ADDRESS_SPACE}", '))
    for process in cluster.processes.values():
        power.create_image(process)
        set_wall_offset(process, 0)
    start_thread(traffic.Generator(cluster, arguments.seed).run_forever)
    cluster.start_all()
    cluster.wait_for_published()
    save_disks(cluster.nodes)
    cluster.record("begin", window_seconds=24, members=[g.name for g in cluster.gateways])
    start_thread(watch_processes, cluster)
    for gateway in cluster.gateways:
        start_thread(follow_results, cluster, gateway)
        start_thread(poll_gateway, cluster, gateway)
    names = [list(list_names(cluster, "abc", cluster.gateways[0]))[1:] for list_names in (list_conditions, list_events)]
    names[0] = [name for name in names[0] if name not in EXPLICIT_CONDITIONS and "mtu" not in name]
    pairs = zip(*(itertools.cycle(random.sample(items, len(items))) for items in names), strict=True)
    deadline, violation_count = time.time() + arguments.seconds, 0
    for pair in [text.split(":") for text in arguments.pairs.split()] or pairs:
        if time.time() > deadline:
            break
        count = run_episode(cluster, *(("none", "none") if arguments.control else pair))
        violation_count += 1 if count is None else count
        if count is None:
            print("no complete result within 50 s of the repair")
            break
    time.sleep(3)
    cluster.record("end", unhealthy={p.name: p.get_text("/healthz") for p in cluster.processes.values() if not p.is_healthy()})
    content = list(cluster.history), dict(cluster.hosts), dict(cluster.source_labels)
    if arguments.output:
        Path(arguments.output).write_bytes(pickle.dumps(content))
    violation_count += history_check.check_history(*content)
    return violation_count > 0, f"{violation_count} violations"


def run_main():
    parser = argparse.ArgumentParser(description=__doc__)
    defaults = {"seed": 1, "seconds": 180, "epoch-seconds": 4, "members": 7, "voters": 3, "output": "", "pairs": ""}
    for name, default in defaults.items():
        parser.add_argument(f"--{name}", type=type(default), default=default)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--default-layout", action="store_true")
    arguments = parser.parse_args()
    run_scenario(
        lambda cluster, _: run_load(cluster, arguments),
        isolated=True,
        member_count=arguments.members,
        epoch_seconds=arguments.epoch_seconds,
        collector_count=2,
        node_count=arguments.voters + 2,
        voter_count=arguments.voters,
        settings="[detection]\nscan_window_seconds = 24\n" + LAYOUT * (not arguments.default_layout),
    )


run_main()
