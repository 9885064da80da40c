"""A flow counts in the direction that is exported first, so the egress meter of a saturated link hides a flood.

Ten reflectors send 20,000 packets/s each, of which 100 leave on the victim's link. The router meters both directions, and
exports its egress cache first. With --control it exports its ingress cache first.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

# The interval, the direction, and the input and output interface.
FIELDS = inputs.DELTA_FIELDS + inputs.TIME_FIELDS + [(34, 4), (61, 1), (10, 4), (14, 4)]
INGRESS, EGRESS = 0, 1
RATES = {INGRESS: 20_000, EGRESS: 100}
FLOOD_INDICES = range(40, 52)


def check_bug(directory):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(60):
        seconds = inputs.START_SECONDS + index * 10 + 5
        payloads.append((seconds, exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])))
        for direction in (INGRESS, EGRESS) if inputs.IS_CONTROL else (EGRESS, INGRESS):
            meter, packets = (seconds * 1000 - 10_000, seconds * 1000, 1, direction, 3, 9), 10 * RATES[direction]
            rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000, 0x18, 5, 7000, *meter)]
            if index in FLOOD_INDICES:
                rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, packets, packets * 1200, *meter) for n in range(10)]
            payloads += [(seconds, message) for message in exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", payloads)
    _, epochs = inputs.run_evaluate(member)
    epoch_count = sum(len(epoch["hosts"]) == 10 for epoch in epochs)
    return epoch_count < len(FLOOD_INDICES), f"votes for the reflectors in {epoch_count} epochs, expected {len(FLOOD_INDICES)}"


inputs.run_check(check_bug)
