"""Two records of one flow that differ in the class of service look like a continued flow, and give a false flood.

Ten hosts send 500 packets/s each, and the active timeout is 60 s. A few of their packets have another
class of service, the last of them 3 s before the timeout. With --control all packets have one class.
"""

import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

FIELDS = inputs.DELTA_FIELDS + inputs.TIME_FIELDS + [(5, 1), (34, 4)]
RATE = 500


def check_bug(directory):
    exporter, payloads = inputs.IpfixExporter(), []
    for index in range(90):
        seconds = inputs.START_SECONDS + index * 10 + 5
        end_millis = seconds * 1000
        rows = [("45.1.1.1", "198.18.1.1", 6, 443, 40000, 0x18, 5, 7000, end_millis - 9000, end_millis, 0, 1)]
        for n in range(10 if index >= 30 and index % 6 == 0 else 0):
            key, packets = (f"46.1.{n}.1", "198.18.2.1", 17, 123, 40000, 0), 60 * RATE
            if not inputs.IS_CONTROL:
                rows.append((*key, 20, 2000, end_millis - 59_800, end_millis - 3000, 0xC0, 1))
            rows.append((*key, packets, packets * 1200, end_millis - 60_000, end_millis, 0, 1))
        messages = [exporter.encode_message(seconds, [inputs.encode_template(256, FIELDS)])]
        payloads += [(seconds, message) for message in messages + exporter.encode_rows(seconds, 256, FIELDS, rows)]
    member = inputs.create_member(directory)
    inputs.write_export_capture(member / "flows.pcap", payloads)
    _, epochs = inputs.run_evaluate(member)
    hosts = inputs.list_voted_hosts(epochs)
    return bool(hosts), f"votes for {hosts}, expected none"


inputs.run_check(check_bug)
