"""After a burst of exports, an interval that is no longer announced multiplies records for long, and gives a false flood.

The interval 1000 is announced every 30 s until second 600. With --control, there is no burst at second 300.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + inputs.TIME_FIELDS
SCOPES, OPTIONS = [(149, 4)], [(34, 4)]


def check_bug(directory):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(1500):
        seconds = inputs.START_SECONDS + index
        times, messages = ((seconds - 1) * 1000, seconds * 1000), []
        if index % 30 == 0:
            messages.append(exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)]))
        if index % 30 == 0 and index <= 600:
            sets = [inputs.encode_options_template(257, SCOPES, OPTIONS), inputs.encode_data(257, SCOPES + OPTIONS, [(0, 1000)])]
            messages.append(exporter.encode_message(seconds, sets, 1))
        count = 500 if 300 <= index < 330 and not inputs.IS_CONTROL else 1
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000 + n, 0x18, 1, 1400, *times) for n in range(count)]
        if index >= 900:
            rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, 50, 60_000, *times) for n in range(10)]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows, 1)]
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", payloads)
    epoch_count = sum(bool(epoch["hosts"]) for epoch in inputs.run_evaluate(member)[1])
    return epoch_count > 0, f"{epoch_count} epochs vote for 500 packets a second, from 5 minutes after the last announcement"


inputs.run_check(check_bug)
