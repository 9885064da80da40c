"""A sampling interval expires between two punctual announcements, and a flood gets no vote.

A router samples 1:1000 and announces that every 600 s. The capture starts 80 s before an announcement,
and ten NTP reflectors send 300,000 packets/s from 400 s on. With --control it starts 300 s before one.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + inputs.TIME_FIELDS
SCOPES, OPTIONS = [(149, 4)], [(34, 4)]
FIRST_ANNOUNCEMENT_SECONDS = 300 if inputs.IS_CONTROL else 80
FLOOD_EPOCHS = range(40, 65)


def check_bug(directory):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(140):
        seconds = inputs.START_SECONDS + index * 10 + 5
        times = (seconds * 1000 - 10_000, seconds * 1000)
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        if index * 10 % 600 == FIRST_ANNOUNCEMENT_SECONDS:
            sets = [inputs.encode_options_template(257, SCOPES, OPTIONS), inputs.encode_data(257, SCOPES + OPTIONS, [(0, 1000)])]
            messages.append(exporter.encode_message(seconds, sets, 1))
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000, 0x18, 5, 7000, *times)]
        if index in FLOOD_EPOCHS:
            rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, 300, 300 * 468, *times) for n in range(10)]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", payloads)
    report, epochs = inputs.run_evaluate(member)
    print(inputs.get_fault_section(report))
    voted_count = sum(len(epochs[index]["hosts"]) == 10 for index in FLOOD_EPOCHS)
    return voted_count < len(FLOOD_EPOCHS) - 2, f"the reflectors have votes in {voted_count} of {len(FLOOD_EPOCHS)} epochs of the flood"


inputs.run_check(check_bug)
