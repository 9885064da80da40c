"""Overwrites parts of every page of one running node's databases in each group, and restarts it. No node may abort, and no epoch may fail."""

import random

from consortium_harness import log, poll_until, run_scenario


def run_damage(consortium):
    consortium.found_consortium()
    consortium.wait_for_publication()
    generator, errors, first_epoch = random.Random(1), [], consortium.get_current_epoch()
    for round_index, byte_count in enumerate([1, 64, 4096]):
        nodes = [consortium.find_leader("a"), consortium.nodes[f"b{round_index + 1}"], consortium.nodes[f"c{round_index + 1}"]]
        for node in nodes:
            node.restart_process()
        consortium.wait_for_publication()
        for path in [path for process in [*nodes, consortium.gateways[f"m{round_index + 2}"]] for path in process.directory.rglob("*.redb")]:
            with path.open("r+b") as file:
                for offset in range(4096, path.stat().st_size, 4096):
                    file.seek(offset + generator.randrange(min(4097 - byte_count, 16)))
                    file.write(generator.randbytes(byte_count))
        for node in nodes:
            consortium.run_command(node.party, "backup", "--config", node.config_path, "--output", f"backup{round_index}", check=False)
        for _ in range(3):
            consortium.wait_for_publication()
        for node in nodes:
            node.stop_process()
            errors += [f"{node.name} exits with {node.child.returncode}: {node.read_log_tail(3)}"] * bool(node.child.returncode)
            node.start_process()
        if not poll_until(lambda: all(it.is_healthy() for it in consortium.processes), 20):
            errors += [f"{it.party} {it.name}: {it.read_log_tail(3)}" for it in consortium.processes if not it.is_healthy()]
            break
        log(byte_count, [str(path.relative_to(consortium.root)) for path in consortium.root.rglob("*.corrupt")])
    statuses = set(consortium.describe_epochs(first_epoch, consortium.get_current_epoch()))
    return bool(errors) or statuses != {"published:6"}, f"{statuses} {errors}"


run_scenario(run_damage)
