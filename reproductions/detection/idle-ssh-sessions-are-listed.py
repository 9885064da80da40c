"""A host with 20 long SSH sessions in an unsampled feed is reported as brute force, while they are idle or when they end.

--control exports each session as one record.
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

FIN, RST = 0x01, 0x04
EPOCH_COUNT = 90
# The epoch index, flags and packet count of each record of a session.
SESSIONS = {
    "idle for 3 minutes": [(0, SYN | PSH, 25), (18, PSH | FIN, 900)],
    "closed after 12 idle minutes": [(0, SYN | PSH, 900), (72, FIN, 2)],
    "reset after its FIN": [(0, SYN | PSH | FIN, 900), (0, RST, 1)],
    "older than the recording": [(3, FIN, 2)],
}
# One more session starts while the others are idle.
START_EPOCHS = [0] * 20 + [12]


def list_records(slices):
    return sorted(Record(start_epoch + epoch_index, parse_address("45.30.1.4"), get_used_address(0, 20 + index % 20), TCP, 41000 + index, 22,
                         flags | ACK, packet_count, 100, 1, 1000)
                  for index, start_epoch in enumerate(START_EPOCHS)
                  for epoch_index, flags, packet_count in ([(0, SYN | PSH | FIN, 900)] if IS_CONTROL else slices))


def check_results():
    counts = {name: sum("45.30.1.4/32" in str(votes) for votes in evaluate_records(list_records(slices), EPOCH_COUNT))
              for name, slices in SESSIONS.items()}
    return any(counts.values()), f"epochs that report the client: {counts}"


if __name__ == "__main__":
    run_check(check_results)
