"""SSH brute force is missed if its connections have no FIN or RST, or if an active timeout cuts off the key exchange's large packets.

--control closes each connection, and exports it as one record.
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
EPOCH_COUNT = 60
# The flags, packet count and mean packet size of each record of a connection.
CONNECTIONS = {
    "unclosed": [(SYN | PSH | ACK, 20, 200)],
    "unclosed and cut": [(SYN | PSH | ACK, 14, 250), (PSH | ACK, 6, 100)],
    "large key exchange": [(SYN | PSH | ACK, 3, 70), (PSH | ACK, 3, 950), (PSH | ACK, 12, 100), (FIN | ACK, 2, 52)],
}


def generate_records(slices):
    for epoch_index in range(EPOCH_COUNT):
        for index in range(4 * epoch_index, 4 * epoch_index + 4):
            for flags, packet_count, packet_size in [(SYN | PSH | ACK | FIN, 20, 200)] if IS_CONTROL else slices:
                yield Record(epoch_index, parse_address("45.30.1.4"), get_used_address(0, 20 + index % 20), TCP, 41000 + index, 22,
                             flags, packet_count, packet_size, 1, 1000)


def check_results():
    counts = {name: sum("45.30.1.4/32" in str(votes) for votes in evaluate_records(generate_records(slices), EPOCH_COUNT))
              for name, slices in CONNECTIONS.items()}
    return min(counts.values()) < EPOCH_COUNT // 3, f"of {EPOCH_COUNT} epochs with 4 connections each, these report the attacker: {counts}"


if __name__ == "__main__":
    run_check(check_results)
