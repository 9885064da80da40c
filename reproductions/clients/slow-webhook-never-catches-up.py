"""A webhook that needs over 60 s for the current listings is sent back to the beginning at every compaction, forever.

The receiver answers each request with 200 after 5 ms an event, which is about 7.5 s. --control keeps the default retention instead of 1 minute.
The first compaction deletes undelivered events, so one new start is right, and the receiver needs about 180 s.
"""

import time

from consumers import WebhookConsumer
from testbed import IS_CONTROL, SMALL_LAYOUT, run_scenario, start_cluster, wait_until

ENTRY_COUNT, BATCH_LENGTH, EPOCH_SECONDS = 21_000, 3000, 2
SCANNERS = [f"45.{1 + index % 250}.{index // 250 * 3}.7" for index in range(ENTRY_COUNT)]


def send_traffic(cluster, seconds):
    """Repeats each of SCANNERS every 14 s, and adds a new scanner in each epoch."""
    for _ in range(seconds // EPOCH_SECONDS):
        epoch = cluster.wait_for_next_epoch()
        start = epoch * BATCH_LENGTH % ENTRY_COUNT
        cluster.send_scans([*SCANNERS[start:start + BATCH_LENGTH], f"45.253.{epoch % 256}.7"])


def check_webhook():
    with start_cluster(epoch_seconds=EPOCH_SECONDS, settings=SMALL_LAYOUT.replace("8192", "32768")) as cluster:
        gateway, receiver, tables = cluster.gateways[-1], WebhookConsumer(), "[blocklist]\nexpiry_seconds = 60\n"
        receiver.seconds_per_event = 0.005
        retention = "" if IS_CONTROL else 'retention = "1m"'
        gateway.restart_with_config(tables, retention)
        send_traffic(cluster, 18)
        gateway.restart_with_config(f'{tables}[[webhooks]]\nurl = "{receiver.url}"', retention)
        start_time = time.time()
        for _ in range(24):
            send_traffic(cluster, 10)
            entries = wait_until(gateway.get_entries, 10, "the blocklist")
            missing_count = len(set(entries) - set(receiver.rules))
            print(f"{time.time() - start_time:3.0f} s: {len(entries)} listed, the receiver lacks {missing_count}; {receiver.reset_count} times compacted")
            if missing_count < 10:
                return None
        return f"after {len(receiver.requests)} accepted requests and {receiver.event_count} events, the receiver lacks {missing_count} entries"


run_scenario(check_webhook)
