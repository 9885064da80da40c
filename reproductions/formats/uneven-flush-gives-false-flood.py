"""Single samples of 80,000 packets a second are a flood if one flush is 1.5 s late, or if flushes are 20 ms before or after a whole second.

Only the packet threshold applies. With --control, every flush is on time.
"""

import random
import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + [(34, 4)]
# The period, the phase, the jitter of each flush and the delay of one, in seconds.
CASES = {"one late flush": (7, 0.5, 0, 1.5), "jitter of 20 ms": (10, 0, 0.02, 0)}
LATE_FLUSH_INDEX = 21


def count_flood_epochs(directory, period, phase, jitter, delay):
    exporter, payloads, generator = inputs.IpfixExporter(), [], random.Random(1)
    for index in range(300 // period):
        error = generator.uniform(-jitter, jitter) + delay * (index == LATE_FLUSH_INDEX)
        seconds = inputs.START_SECONDS + phase + index * period + (0 if inputs.IS_CONTROL else error)
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000, 0x18, 1, 1400, 1000)]
        if index * period >= 60:
            rows += [(f"46.1.{n % 10}.1", "198.18.2.1", 17, 123, 40000 + n, 0, 1, 1200, 1000) for n in range(80 * period)]
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", payloads)
    return sum(bool(epoch["hosts"]) for epoch in inputs.run_evaluate(member, inputs.EXACT_THRESHOLD_SETTINGS + "\nflood_min_bits_per_second = 0\n")[1])


def check_bug(directory):
    counts = {name: count_flood_epochs(directory / name, *case) for name, case in CASES.items()}
    return any(counts.values()), f"epochs that vote for 80,000 packets a second: {counts}"


inputs.run_check(check_bug)
