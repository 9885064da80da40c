"""Single samples of 90,000 packets a second that are flushed every 7 s are a flood in each epoch with two flushes.

With --control, the period is 5 s.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + [(34, 4)]
PERIOD_SECONDS = 5 if inputs.IS_CONTROL else 7


def check_bug(directory):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(0, 600, PERIOD_SECONDS):
        seconds = inputs.START_SECONDS + index
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000, 0x18, 1, 1400, 1000)]
        if index >= 100:
            rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, 1, 1200, 1000) for n in range(90)] * PERIOD_SECONDS
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", payloads)
    epoch_count = sum(bool(epoch["hosts"]) for epoch in inputs.run_evaluate(member, inputs.EXACT_THRESHOLD_SETTINGS)[1])
    return epoch_count > 0, f"{epoch_count} epochs vote for 90,000 packets a second"


inputs.run_check(check_bug)
