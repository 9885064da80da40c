"""Before a restarted gateway has caught up, /v1/epochs answers 200 without published epochs, and /v1/stream starts at old ones.

--control sends the requests after the catch-up.
"""

import time

from testbed import IS_CONTROL, OPENER, run_scenario, start_cluster, wait_until


def check_answers():
    with start_cluster() as cluster:
        gateway = cluster.gateways[-1]
        cluster.release_scanners(["45.1.1.7"])
        gateway.stop_process()
        stop_epoch = cluster.wait_for_next_epoch()
        newest_epoch = cluster.wait_for_result(stop_epoch + 5)["epoch"]

        def send_requests():
            print("/v1/epochs/N:", gateway.send_request(f"/v1/epochs/{newest_epoch}")[0])
            results = gateway.get_lines(f"/v1/epochs?summary=true&after={stop_epoch}")
            try:
                return results, OPENER.open(f"http://{gateway.description['http_addr']}/v1/stream?summary=true&limit=1", timeout=30)
            except OSError:
                return results, None

        # The pause stands for the time that the groups take to answer.
        with cluster.pause_aggregators():
            gateway.start_process()
            wait_until(lambda: gateway.send_request("/healthz")[0], 10, "the API")
            if not IS_CONTROL:
                results, stream = send_requests()
            time.sleep(0.3)
        if IS_CONTROL:
            gateway.wait_for_catch_up()
            results, stream = send_requests()
        failures = []
        if results is not None and newest_epoch not in [result["epoch"] for result in results]:
            failures.append(f"/v1/epochs answered 200 with {len(results)} of 5 published epochs")
        ids = [int(line[4:]) for line in stream.read().decode().splitlines() if line.startswith("id: ")] if stream else []
        if ids and ids[0] < newest_epoch:
            failures.append(f"/v1/stream started {newest_epoch - ids[0]} epochs before the newest result")
        return "; ".join(failures)


run_scenario(check_answers)
