"""Drops of an sFlow agent that belong to another time or another sampler multiply ordinary traffic by up to 16.

One host receives 40,000 packets/s, sampled at 1 in 2,000, and the agent drops one sample in ten. From 400 s on, by case:
"outage": the path to the collector is down for 5 minutes, in which the agent drops most samples;
"overload": it drops most samples of a burst to another network for 10 s;
"shared_address": a second agent uses the same agent address. --control leaves these out.
"""

import struct
import sys

sys.dont_write_bytecode = True
import flow_inputs as inputs

INTERVAL, SAMPLES_PER_SECOND, DURATION_SECONDS, TRIGGER_SECONDS = 2000, 20, 900, 400


def encode_frame(address, number, pool, drops, destination):
    packet = inputs.encode_ipv4(f"46.1.{number % 5}.1", destination, 17, inputs.encode_udp(123, 40000, bytes(1172)))
    header = struct.pack("!4I", 11, len(packet), 0, 64) + packet[:64]
    sample = struct.pack("!10I", number, 3, INTERVAL, pool % 2**32, drops, 3, 9, 1, 1, len(header)) + header
    datagram = struct.pack("!II4s6I", 5, 1, inputs.encode_address("192.0.2.1"), 0, number, number, 1, 1, len(sample))
    return inputs.encode_export_packet(datagram + sample, address, destination_port=6343)


def list_frames(case):
    drops = 9000
    for number in range(1, DURATION_SECONDS * SAMPLES_PER_SECOND):
        seconds = number / SAMPLES_PER_SECOND
        trigger_duration = 0 if inputs.IS_CONTROL else {"outage": 300, "overload": 10, "shared_address": 500}[case]
        trigger = case if 0 <= seconds - TRIGGER_SECONDS < trigger_duration else None
        drops += 100 if trigger in ("outage", "overload") else number % 10 == 0
        destination = "203.0.113.1" if trigger == "overload" else "198.18.2.1"
        if trigger != "outage":
            yield inputs.START_SECONDS + seconds, encode_frame("192.0.2.1", number, (number + drops) * INTERVAL, drops, destination)
        if trigger == "shared_address":
            yield inputs.START_SECONDS + seconds, encode_frame("192.0.2.2", number, number * INTERVAL, 7, "203.0.113.1")


def check_bug(directory):
    flooded_counts = {}
    for case in ("outage", "overload", "shared_address"):
        member = inputs.create_member(directory / case)
        inputs.write_pcap(member / "flows.pcap", list_frames(case))
        flooded_counts[case] = sum(bool(epoch["evidence"]["flooded_destinations"]) for epoch in inputs.run_evaluate(member)[1])
    return any(flooded_counts.values()), f"epochs with a flood: {flooded_counts}, expected none"


inputs.run_check(check_bug)
