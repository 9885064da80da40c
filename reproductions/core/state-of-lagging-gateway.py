"""Pauses or cuts off gateways just after their uploads, and compares their answers. --control injects nothing.

An answer that is requested after the same gateway has served the result must never change. Earlier answers
are only counted: a gateway that lacks the result cannot know that the epoch is final. Needs root.
"""

import collections
import time

from cluster import SMALL_LAYOUT, run_scenario, sleep_until, start_cluster, start_thread


def poll_submission(cluster, gateway, epoch, answers):
    while time.time() < cluster.get_close(epoch) + 7.5:
        is_final = cluster["m01"].get_json(f"/v1/epochs/{epoch}?summary=true") is not None
        has_result = gateway.get_json(f"/v1/epochs/{epoch}?summary=true") is not None
        status, _ = gateway.get_text(f"/v1/submissions/{epoch}")
        record = gateway.get_json(f"/v1/submissions/{epoch}") or {}
        if is_final and status in (200, 404):
            answer = (has_result, record.get("state"), record.get("inclusion"))
            if answer not in answers[-1:]:
                answers.append(answer)
        time.sleep(0.005)


def inject_fault(cluster, gateway, kind, start_time, duration):
    sleep_until(start_time)
    if kind == "pause":
        gateway.pause_process()
        time.sleep(duration)
        gateway.resume_process()
    else:
        gateway.block_peers(cluster.get_group("c") if kind == "cut from c" else None)
        time.sleep(duration)
        gateway.unblock_peers()


def run_test(cluster, is_control):
    start_cluster(cluster)
    counts = collections.Counter()
    for index in range(10):
        epoch = int(time.time() + 0.3) // cluster.epoch_seconds
        faults = {"m06": "pause", "m07": "cut", "m08": "cut from c"}
        answers, threads = {name: [] for name in faults}, []
        offset, duration = 0.20 + 0.012 * index, (1.0, 1.8, 3.0)[index % 3]
        for name, kind in faults.items():
            sleep_until(cluster.get_close(epoch))
            threads.append(start_thread(poll_submission, cluster, cluster[name], epoch, answers[name]))
            if not is_control:
                threads.append(start_thread(inject_fault, cluster, cluster[name], kind, cluster.get_close(epoch) + offset, duration))
        for thread in threads:
            thread.join()
        for name, kind in faults.items():
            print(f"{kind} at {offset:.3f} s for {duration} s: {answers[name]}", flush=True)
            counts["before the gateway's result"] += len({answer[1] for answer in answers[name]}) > 1
            counts["after it"] += len({answer for answer in answers[name] if answer[0]}) > 1
    return counts["after it"] > 0, f"changes of the state of a final epoch: {dict(counts)}"


run_scenario(run_test, isolated=True, member_count=8, epoch_seconds=4, settings=SMALL_LAYOUT)
