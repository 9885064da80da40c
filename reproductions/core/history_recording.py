"""Records what clients of a gateway observe."""

import contextlib
import hashlib
import itertools
import json
import os
import shutil
import time
from pathlib import Path

from cluster import HTTP_ERRORS


def follow_results(cluster, gateway):
    last_id = None
    while cluster.is_running:
        with contextlib.suppress(*HTTP_ERRORS):
            headers = {"Last-Event-ID": last_id} if last_id else {}
            connection, response = gateway.open_request("/v1/stream", 60, headers)
            with contextlib.closing(connection):
                while response.status == 200 and (line := response.readline()).endswith(b"\n"):
                    if line.startswith(b"data:"):
                        value = json.loads(line[5:])
                        sources, last_id = value.pop("sources", []), str(value["epoch"])
                        value.pop("intermediate_prefixes", None)
                        value["digest"] = hashlib.sha256(json.dumps(sources).encode()).hexdigest()
                        hosts = [host for source in sources for host in source["hosts"]]
                        cluster.hosts.setdefault(value["epoch"], hosts)
                        cluster.record("result", process=gateway.name, value=value)
        time.sleep(0.3)


def poll_gateway(cluster, gateway):
    answers, last_event_id = {}, 0
    for round_index in itertools.count():
        current = cluster.get_epoch()
        for epoch in range(current - 44 // cluster.epoch_seconds, current):
            if epoch < current - 2 and (round_index + epoch) % 8:
                continue
            status, text = gateway.get_text(f"/v1/submissions/{epoch}", 2)
            if status == 0:
                break
            if answers.get(epoch) != text:
                answers[epoch], value = text, json.loads(text)
                fields = {"epoch": epoch, "status": status, "value": value}
                cluster.record("submission", process=gateway.name, **fields)
        answers.pop(current - 100, None)
        if latest := gateway.get_json("/v1/epochs/latest?summary=true", 2):
            cluster.record("latest", process=gateway.name, epoch=latest["epoch"])
        if round_index % 8 == 0 and (alarms := gateway.get_json("/v1/alarms", 2)):
            cluster.record("alarms", process=gateway.name, value=alarms)
        if round_index % 2 == 0:
            # The last event is read again, to compare it with its first version.
            status, text = gateway.get_text(f"/v1/events?after={max(0, last_event_id - 1)}", 3)
            if status == 200 and (lines := text.splitlines()):
                ids = [json.loads(line)["id"] for line in lines]
                fields = {"after": last_event_id, "first": lines[0], "last": lines[-1]}
                fields["is_consecutive"] = ids == list(range(ids[0], ids[-1] + 1))
                cluster.record("events", process=gateway.name, **fields)
                last_event_id = ids[-1]
            elif status not in (0, 503) and last_event_id:
                cluster.record("events_error", process=gateway.name, status=status, text=text)
                last_event_id = 0
        time.sleep(0.4)


def watch_processes(cluster):
    for round_index in itertools.count():
        for process in cluster.processes.values():
            child = process.child
            if process.is_expected_up and child.poll() is not None and process.is_expected_up:
                cluster.record("exit", process=process.name, code=child.returncode)
                process.start_process()
            elif round_index % 15 == 0:
                with contextlib.suppress(OSError, IndexError):
                    usage = (
                        int(Path(f"/proc/{child.pid}/statm").read_text().split()[1]) >> 8,
                        len(os.listdir(f"/proc/{child.pid}/fd")),
                        shutil.disk_usage(process.data_directory).used >> 20,
                    )
                    cluster.record("usage", process=process.name, pid=child.pid, usage=usage)
        time.sleep(1)
