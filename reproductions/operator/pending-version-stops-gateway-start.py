"""A version that starts in an hour keeps gateways from restarting, although their settings are valid under the governing one."""

import time

from consortium_harness import IS_CONTROL, log, run_scenario, wait_until

GATEWAY_SETTINGS = {"m1": "[blocklist]\nmin_members = 4", "m2": "[submission]\nupload_offset_ms = 1200"}


def run_restart(consortium):
    consortium.found_consortium(settings="min_reporters = 4\n", gateway_extras=GATEWAY_SETTINGS)
    consortium.wait_for_publication()
    settings = "detection.scan_window_seconds = 900\n" if IS_CONTROL else "min_reporters = 3\ntiming.seal_deadline_ms = 1000\n"
    consortium.change_configuration(settings=settings, start_in=3600)
    gateways = [consortium.gateways[member] for member in GATEWAY_SETTINGS]
    wait_until(lambda: all(gateway.get_version() == 2 for gateway in gateways), 20, "version 2 at the gateways")
    for gateway in gateways:
        gateway.restart_process()
    time.sleep(3)
    exited_gateways = [gateway for gateway in gateways if not gateway.is_running()]
    for gateway in exited_gateways:
        log(gateway.party, gateway.read_log_tail())
    return bool(exited_gateways), f"{len(exited_gateways)} of {len(gateways)} gateways cannot restart"


run_scenario(run_restart)
