"""SSH brute force is never reported if each connection's SYN has a record of its own, as in every unsampled sFlow feed.

--control exports each connection as one record.
"""

from recording import (
    ACK,
    IS_CONTROL,
    PSH,
    SYN,
    TCP,
    Record,
    evaluate_records,
    get_used_address,
    parse_address,
    run_check,
)

FIN = 0x01
EPOCH_COUNT = 30
# The flags, packet count and mean packet size of each record of a connection.
CONNECTIONS = {
    "two records": [(SYN, 1, 60), (PSH | ACK | FIN, 19, 150)],
    "one record a packet": [(SYN, 1, 60), (ACK, 1, 52), *[(PSH | ACK, 1, 120)] * 16, (FIN | ACK, 1, 52), (ACK, 1, 52)],
}


def generate_records(slices):
    for index in range(4 * EPOCH_COUNT):
        for flags, packet_count, packet_size in [(SYN | PSH | ACK | FIN, 20, 150)] if IS_CONTROL else slices:
            yield Record(index // 4, parse_address("45.30.1.4"), get_used_address(0, 20 + index % 20), TCP, 41000 + index, 22,
                         flags, packet_count, packet_size, 1, 1000 * (packet_count > 1))


def check_results():
    counts = {name: sum("45.30.1.4/32" in str(votes) for votes in evaluate_records(generate_records(slices), EPOCH_COUNT))
              for name, slices in CONNECTIONS.items()}
    return min(counts.values()) == 0, f"of {EPOCH_COUNT} epochs with 4 connections each, these report the attacker: {counts}"


if __name__ == "__main__":
    run_check(check_results)
