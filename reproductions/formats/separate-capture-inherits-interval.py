"""A capture of an unsampled exporter inherits the interval of a capture that ended 20 minutes earlier, and shows a false flood.

With --control, the earlier capture is absent.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + inputs.TIME_FIELDS
SCOPES, OPTIONS = [(149, 4)], [(34, 4)]


def write_capture(path, indexes, is_sampled):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in indexes:
        seconds = inputs.START_SECONDS + index
        times = ((seconds - 1) * 1000, seconds * 1000)
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        if is_sampled and index % 300 == 0:
            sets = [inputs.encode_options_template(257, SCOPES, OPTIONS), inputs.encode_data(257, SCOPES + OPTIONS, [(0, 1000)])]
            messages.append(exporter.encode_message(seconds, sets, 1))
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000, 0x18, 1, 1400, *times)]
        if index >= 1800:
            rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, 50, 60_000, *times) for n in range(10)]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    inputs.write_export_capture(path, payloads)


def check_bug(directory):
    member = inputs.create_member(directory)
    if not inputs.IS_CONTROL:
        write_capture(member / "sampled.pcap", range(300), True)
    write_capture(member / "unsampled.pcap", range(1500, 2400), False)
    epoch_count = sum(bool(epoch["hosts"]) for epoch in inputs.run_evaluate(member)[1])
    return epoch_count > 0, f"{epoch_count} epochs vote for 500 packets a second"


inputs.run_check(check_bug)
