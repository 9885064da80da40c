"""`evaluate` and `replay` drop the records of a rotated capture whose template is in the previous file.

The router repeats its template every 10 minutes, and the capture is rotated every minute. The control writes one file.
"""

import ipaddress
import json
import struct

from consortium_harness import IS_CONTROL, SetupError, log, run_scenario

START_SECONDS = 1_700_000_400
FIELDS = [(8, 4), (12, 4), (7, 2), (11, 2), (4, 1), (6, 1), (2, 4), (1, 4)]
MINUTE_COUNT = 12


def encode_packet(seconds, sequence, set_id, payload):
    message = struct.pack("!HHIIIHH", 10, 20 + len(payload), seconds, sequence, 1, set_id, 4 + len(payload)) + payload
    udp = struct.pack("!HHHH", 40000, 2055, 8 + len(message), 0) + message
    packet = struct.pack("!BBHHHBBH4B4B", 0x45, 0, 20 + len(udp), 0, 0, 64, 17, 0, 192, 0, 2, 1, 192, 0, 2, 2) + udp
    return struct.pack("<IIII", seconds, 0, len(packet), len(packet)) + packet


def write_member(directory, network):
    directory.mkdir(parents=True)
    (directory / "member.toml").write_text(f'address_space = ["{network}"]\nunused_space = ["{network[0]}/18"]\n')
    for minute in range(MINUTE_COUNT):
        path = directory / f"edge-{0 if IS_CONTROL else minute:02}.pcap"
        data = b"" if path.exists() else struct.pack("<IHHiIII", 0xA1B2C3D4, 2, 4, 0, 0, 65535, 101)
        seconds = START_SECONDS + 60 * minute + 5
        if minute % 10 == 0:
            template = struct.pack("!HH", 256, len(FIELDS)) + b"".join(struct.pack("!HH", *field) for field in FIELDS)
            data += encode_packet(seconds, 24 * minute, 2, template)
        for part, offset_seconds in enumerate((0, 50)):
            source = int(ipaddress.ip_address(f"45.{minute + 1}.{part}.7"))
            records = [struct.pack("!IIHHBBII", source, int(network[index + 1]), 40000, 23, 6, 2, 1, 40) for index in range(12)]
            data += encode_packet(seconds + offset_seconds, 24 * minute + 12 * part, 256, b"".join(records))
        with path.open("ab") as file:
            file.write(data)


def run_replay(consortium):
    recording, output_path = consortium.root / "recording", consortium.root / "results.jsonl"
    for index in range(5):
        write_member(recording / f"members/m{index + 1}", ipaddress.ip_network(f"100.{130 + index}.0.0/16"))
    output = consortium.run_command("a", "evaluate", recording / "members/m1", "--output", output_path, check=False)
    log("evaluate exits with", output.returncode, output.stdout, output.stderr)
    if output.returncode:
        raise SetupError(output.stderr)
    hosts = {json.dumps(host) for line in output_path.read_text().splitlines() for host in json.loads(line)["hosts"]}
    return len(hosts) != 2 * MINUTE_COUNT, f"evaluate finds {len(hosts)} of {2 * MINUTE_COUNT} scanners"


run_scenario(run_replay)
