"""A record without times counts for 60 s despite `export_interval`, which hides a flood behind a short timeout.

Ten reflectors send 60,000 packets each within one active timeout of 1 s. No ordinary flow lasts for two records.
With --control one does.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + [(34, 4)]


def check_bug(directory):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(600):
        seconds = inputs.START_SECONDS + index
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000 + (0 if inputs.IS_CONTROL else index), 0x18, 50, 70_000, 1)]
        if index == 455:
            rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, 60_000, 60_000 * 1200, 1) for n in range(10)]
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory, '[[exporters]]\naddress = "0.0.0.0/0"\nexport_interval = 1\n')
    inputs.write_export_capture(member / "flows.pcap", payloads)
    hosts = inputs.list_voted_hosts(inputs.run_evaluate(member)[1])
    return len(hosts) != 10, f"votes for {len(hosts)} reflectors, expected 10"


inputs.run_check(check_bug)
