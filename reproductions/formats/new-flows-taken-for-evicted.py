"""Once the table of running totals has overflowed, first records of new flows are dropped, and scanners get no vote.

An exporter sends `packetTotalCount` without times or end reasons, for 4,000 short flows a second. After 10 minutes,
100 scanners probe 8 unused addresses each. With --control it sends `packetDeltaCount`.
"""

import struct
import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.KEY_FIELDS + [(2 if inputs.IS_CONTROL else 86, 4), (34, 4)]
SCANNER_COUNT = 100


def list_payloads():
    exporter = inputs.IpfixExporter()
    for second in range(640):
        seconds = inputs.START_SECONDS + second
        yield seconds, exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])
        for block in range(4 * second, 4 * second + 4):
            rows = (struct.pack("!IIBHHBII", 0x2D010000 + block, 0xC6120101, 6, 443, 30000 + n, 0x1B, 5, 1) for n in range(1000))
            yield seconds, exporter.encode_message(seconds, [inputs.encode_set(256, b"".join(rows))], 1000)
        if second == 605:
            rows = [(f"46.1.{n}.1", f"198.18.{130 + k}.{n + 1}", 6, 40000, 23, 2, 1, 1) for n in range(SCANNER_COUNT) for k in range(8)]
            yield from ((seconds, message) for message in exporter.encode_rows(seconds, 256, FIELDS, rows))


def check_bug(directory):
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", list_payloads())
    _, epochs = inputs.run_evaluate(member)
    voted_count = len(inputs.list_voted_hosts(epochs))
    return voted_count < SCANNER_COUNT, f"{voted_count} of {SCANNER_COUNT} scanners have votes"


inputs.run_check(check_bug)
