"""In a file without times, one port reuse is taken for the active timeout of all earlier records, which gives a false flood.

Ten senders send 10,000 packets a second for one active timeout of 60 s. Minutes later, a connection reuses its ports
after 2 s. With --control it does not.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + [(34, 4)]


def check_bug(directory):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(900):
        seconds = inputs.START_SECONDS + index
        port = 800 if index == 802 and not inputs.IS_CONTROL else index
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000 + port, 0x18, 50, 70_000, 1)]
        if index == 455:
            rows += [(f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0, 60_000, 60_000 * 1200, 1) for n in range(10)]
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", payloads)
    hosts = inputs.list_voted_hosts(inputs.run_evaluate(member)[1])
    return bool(hosts), f"votes for {len(hosts)} senders, expected 0"


inputs.run_check(check_bug)
