"""At an active timeout of 9 s, the epoch after a flow's rise defers packets although it has received no deferred ones.

Ten flows rise from 100 to 20,000 packets a second each, twice the flood threshold. With --control they start at the rise.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + inputs.TIME_FIELDS + [(34, 4)]
TIMEOUT_SECONDS = 9


def list_missed_epochs(directory, rise_seconds):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(0, 600, TIMEOUT_SECONDS):
        seconds = inputs.START_SECONDS + index
        times = ((seconds - TIMEOUT_SECONDS) * 1000, seconds * 1000)
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000, 0x18, 50, 70_000, *times, 1)]
        packets = TIMEOUT_SECONDS * (20_000 if index >= rise_seconds else 100)
        if index >= rise_seconds or not inputs.IS_CONTROL:
            rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, packets, packets * 1200, *times, 1) for n in range(10)]
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory / str(rise_seconds))
    inputs.write_export_capture(member / "flows.pcap", payloads)
    voting_epochs = {epoch["epoch"] for epoch in inputs.run_evaluate(member, inputs.EXACT_THRESHOLD_SETTINGS)[1] if epoch["hosts"]}
    first_epoch = (inputs.START_SECONDS + rise_seconds) // 10
    return [index for index in range(8) if first_epoch + index not in voting_epochs]


def check_bug(directory):
    missed = {seconds: list_missed_epochs(directory, seconds) for seconds in range(360, 450, TIMEOUT_SECONDS)}
    return any(missed.values()), f"epochs without votes, by the second of the rise: {missed}"


inputs.run_check(check_bug)
