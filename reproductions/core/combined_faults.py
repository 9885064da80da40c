"""Fault episodes that combine restarts of majorities, corruption, duplicates, clocks and versions."""

import copy
import json
import os
import random
import shutil
import signal
import subprocess
import time
import tomllib

from cluster import BINARY, SetupError, sleep_until, start_thread, wait_until
from wall_clock import set_wall_offset

DUPLICATE_PORT_OFFSET = 1000


def record_fault(cluster, name, kind, detail=""):
    fault = cluster.record("fault", process=name, kind=kind, detail=detail)
    fault.update(repair=None, healthy=None)
    return fault


def finish_fault(fault, process=None):
    fault["repair"] = time.time()
    if process is None or wait_until(lambda: process.is_healthy() or time.sleep(0.2), 70):
        fault["healthy"] = time.time()


def run_threads(calls):
    for thread in [start_thread(*call) for call in calls]:
        thread.join()


def wait_for_close(cluster):
    """Returns near the next close, mostly during its upload and evaluation."""
    limit = random.choice((0.6, 0.6, 0.6, 1.5, cluster.epoch_seconds))
    sleep_until(cluster.get_close(cluster.get_epoch()) + random.uniform(0.1, limit))


def restart_process(cluster, process, kind, seconds, delay_seconds=0):
    time.sleep(delay_seconds)
    fault = record_fault(cluster, process.name, kind)
    if kind == "pause":
        process.pause_process()
        time.sleep(seconds)
        process.resume_process()
    elif kind == "cut":
        process.block_peers()
        time.sleep(seconds)
        process.unblock_peers()
    else:
        process.stop_process(signal.SIGTERM if kind == "term" else signal.SIGKILL)
        if kind == "empty":
            process.erase_disk()
        elif kind == "old" and (process.directory / "copy").exists():
            process.restore_disk()
        time.sleep(seconds)
        process.start_process()
    time.sleep(1.5 * (kind in ("pause", "cut")))
    finish_fault(fault, process)


def save_disks(processes):
    for process in processes:
        process.pause_process()
        process.save_disk()
        process.resume_process()


def restart_majorities(cluster):
    wait_for_close(cluster)
    calls, delay_seconds = [], 0
    for group in random.sample("abc", random.choice((2, 3, 3))):
        nodes = cluster.get_group(group)
        for node in random.sample(nodes, random.randint(len(nodes) // 2 + 1, len(nodes))):
            seconds = random.choice((0, 0, 0.3, 1, 3))
            calls.append((restart_process, cluster, node, "kill", seconds, delay_seconds))
        delay_seconds += random.choice((0.05, 0.2, 1, 2, 4))
    run_threads(calls)


def kill_everything(cluster):
    wait_for_close(cluster)
    limit = random.choice((0.1, 0.1, 2, 6))
    processes = cluster.processes.values()
    run_threads((restart_process, cluster, p, "kill", random.uniform(0, limit)) for p in processes)


def kill_everything_and_lose_disks(cluster):
    """A minority of each group returns with an old or empty disk."""
    groups = [cluster.get_group(group) for group in "abc"]
    kinds = {
        node: random.choice(("old", "empty"))
        for nodes in groups
        for node in random.sample(nodes, len(nodes) // 2)
    }
    # A paused member delays the seal, so that the receipts precede the result.
    close = cluster.get_close(cluster.get_epoch() + 1)
    sleep_until(close - 0.2)
    cluster.gateways[-1].pause_process()
    record_fault(cluster, cluster.gateways[-1].name, "pause").update(repair=close + 4, healthy=close + 4)
    sleep_until(close + random.uniform(0.3, 3.4))
    processes = cluster.processes.values()
    run_threads((restart_process, cluster, p, kinds.get(p, "kill"), random.random()) for p in processes)


def roll_back_group(cluster):
    nodes = cluster.get_group(random.choice("abc"))
    if random.random() < 0.6:
        wait_for_close(cluster)
        save_disks(nodes)
    wait_for_close(cluster)
    kind = random.choice(("old", "old", "empty"))
    calls = [(restart_process, cluster, node, kind, 0.2) for node in nodes]
    gateway = random.choice(cluster.gateways)
    run_threads([*calls, (restart_process, cluster, gateway, random.choice(("kill", "pause")), 1)])


def corrupt_file(path):
    size, mode = path.stat().st_size, random.choice(("bits", "pages", "truncate", "delete", "zero"))
    if mode == "delete":
        path.unlink()
    elif mode == "truncate":
        os.truncate(path, random.randrange(size + 1))
    elif size:
        with open(path, "r+b", buffering=0) as file:
            content = file.read()
            pages = [i for i in range(0, size, 4096) if any(content[i : i + 64])] or [0]
            for offset in pages if mode == "zero" else random.choices(pages, k=4):
                length = min(4096, size - offset)
                file.seek(offset + (random.randrange(min(length, 300)) if mode == "bits" else 0))
                file.write(bytes(length) if mode == "zero" else random.randbytes(1 if mode == "bits" else length))


def corrupt_node(cluster, node):
    fault = record_fault(cluster, node.name, "corrupt")
    for _ in range(3):
        wait_for_close(cluster)
        for path in list(node.data_directory.rglob("*")):
            try:
                if path.is_file() and random.random() < 0.6:
                    corrupt_file(path)
            except FileNotFoundError:
                continue
    time.sleep(3)
    finish_fault(fault, node)
    restart_process(cluster, node, "kill", 0)


def corrupt_nodes(cluster):
    run_threads((corrupt_node, cluster, random.choice(cluster.get_group(g))) for g in "abc")


def create_duplicate(process, moved_processes, has_disk):
    """Returns a copy of `process` with its name and keys, on other ports of the same host."""
    duplicate = copy.copy(process)
    duplicate.directory = process.directory.with_name(process.name + "-duplicate")
    duplicate.data_directory = duplicate.directory / "data"
    duplicate.port, duplicate.child = process.port + DUPLICATE_PORT_OFFSET, None
    shutil.rmtree(duplicate.data_directory, ignore_errors=True)
    duplicate.directory.mkdir(exist_ok=True)
    sources = [process.directory / name for name in ("keys", "consortium.toml")]
    process.pause_process()
    subprocess.run(["cp", "-a", *sources, *[process.data_directory] * has_disk, duplicate.directory], check=True)
    process.resume_process()
    text = (process.directory / "config.toml").read_text()
    for port in (moved.port + index for moved in moved_processes for index in range(3)):
        text = text.replace(f':{port}"', f':{port + DUPLICATE_PORT_OFFSET}"')
    (duplicate.directory / "config.toml").write_text(text)
    return duplicate


def run_duplicates(cluster, processes, is_faulty_group):
    has_disk = random.random() < 0.5
    duplicates = [create_duplicate(process, processes, has_disk) for process in processes]
    wait_for_close(cluster)
    affected = cluster.get_group(processes[0].party) if is_faulty_group else processes
    faults = [record_fault(cluster, process.name, "duplicate", has_disk) for process in affected]
    try:
        for duplicate in duplicates:
            duplicate.start_process()
        time.sleep(14)
    finally:
        for duplicate in duplicates:
            duplicate.stop_process()
    run_threads((finish_fault, *pair) for pair in zip(faults, affected, strict=True))


def duplicate_node(cluster):
    run_duplicates(cluster, [random.choice(cluster.nodes)], False)


def duplicate_group(cluster):
    run_duplicates(cluster, cluster.get_group(random.choice("abc")), True)


def duplicate_gateway(cluster):
    run_duplicates(cluster, [random.choice(cluster.gateways[1:])], False)


def shift_group_clocks(cluster):
    group = random.choice("abc")
    fault = record_fault(cluster, f"group-{group}", "clock", [])
    for _ in range(2):
        wait_for_close(cluster)
        offset = random.choice((0.7, 3, 15, 25, 3600, 80000)) * random.choice((1, -1))
        fault["detail"].append(offset)
        for node in cluster.get_group(group):
            set_wall_offset(node, offset)
        wait_for_close(cluster)
        run_threads(list_node_faults(cluster, ("kill", "term", "empty", "pause")))
    for node in cluster.get_group(group):
        set_wall_offset(node, 0)
    finish_fault(fault)


def list_node_faults(cluster, kinds, max_seconds=3):
    return [
        (restart_process, cluster, node, random.choice(kinds), random.uniform(0, max_seconds))
        for node in (random.choice(cluster.get_group(group)) for group in "abc")
    ]


def create_operator_keys(cluster, group):
    """Builds the key directory that `consortium sign` needs from a node's key, and returns it."""
    directory = cluster.root / f"operator-{group}"
    if not directory.exists():
        directory.mkdir(0o700)
        shutil.copy(cluster[f"{group}1"].directory / "keys/signing.key", directory / "signing-1.key")
        history = tomllib.loads((cluster.root / "consortium.toml").read_text())
        fields = history["versions"][0]["configuration"]["groups"][group]
        text = "".join(f"{key} = {json.dumps(value)}\n" for key, value in fields.items())
        (directory / "public.toml").write_text(f'format = 1\n{text}[party]\ngroup = "{group}"\n')
    return directory


def sign_version(cluster, settings, start_seconds, *arguments):
    """Extends consortium.toml of the cluster's directory, and returns the version's first epoch."""

    def run_command(*command):
        result = subprocess.run([BINARY, "consortium", *command], cwd=cluster.root, capture_output=True, text=True, check=False)
        if result.returncode:
            raise SetupError(result.stderr)
        return result.stdout

    (cluster.root / "settings.toml").write_text(settings)
    for path in (*cluster.root.glob("*.signature"), *cluster.root.glob("p*.toml")):
        path.unlink()
    text = run_command("propose", *arguments, "--settings=settings.toml", f"--start-in={start_seconds}s", "--output=proposal.toml")
    for group in "abc":
        run_command("sign", "proposal.toml", f"--keys={create_operator_keys(cluster, group)}", f"--output={group}.signature")
    config = f"--config={cluster.get_group('a')[0].directory / 'config.toml'}"
    run_command("submit", "proposal.toml", *(f"{g}.signature" for g in "abc"), config)
    while run_command("export", "--output=consortium.toml", config).split(",")[0] != text.split(",")[0]:
        time.sleep(1)
    return tomllib.loads((cluster.root / "consortium.toml").read_text())["versions"][-1]["configuration"]["first_epoch"]


def install_version(cluster, processes):
    for process in processes:
        shutil.copy(cluster.root / "consortium.toml", process.directory / "consortium.tmp")
        (process.directory / "consortium.tmp").rename(process.directory / "consortium.toml")


def create_version(cluster):
    settings = (
        f"layout.ipv4_shard_count = {random.choice((1, 2, 4, 8))}\n"
        f"timing.seal_deadline_ms = {random.randrange(2600, 3400)}\n"
    )
    first_epoch = sign_version(cluster, settings, cluster.epoch_seconds + 2)
    cluster.record("version", first_epoch=first_epoch, settings=settings)
    sleep_until(cluster.get_close(first_epoch - 4))
    return first_epoch


def change_version_with_node_faults(cluster):
    first_epoch = create_version(cluster)
    calls = list_node_faults(cluster, ("kill", "empty", "old", "pause", *["cut"] * cluster.isolated), 12)
    delays = (0, 0.5, max(0, cluster.get_close(first_epoch - 1) - time.time()))
    gateway, kind = random.choice(cluster.gateways[1:]), random.choice(("kill", "pause"))
    calls.append((restart_process, cluster, gateway, kind, random.uniform(0, 10)))
    run_threads((*call, random.choice(delays)) for call in calls)
    sleep_until(cluster.get_close(first_epoch))


def change_version_with_outage(cluster):
    first_epoch = create_version(cluster)
    sleep_until(cluster.get_close(first_epoch - random.choice((1, 2, 3))) - 0.5)
    random.choice((restart_majorities, kill_everything, roll_back_group))(cluster)
    sleep_until(cluster.get_close(first_epoch))


EPISODES = {
    "majorities": restart_majorities,
    "everything": kill_everything,
    "disks": kill_everything_and_lose_disks,
    "rollback": roll_back_group,
    "corruption": corrupt_nodes,
    "node": duplicate_node,
    "group": duplicate_group,
    "gateway": duplicate_gateway,
    "clocks": shift_group_clocks,
    "version": change_version_with_node_faults,
    "outage": change_version_with_outage,
}
