"""One group's three voters start from disk copies that are 60 s old, while its five non-voters keep running.

The non-voters have applied Raft entries that the group no longer has. They publish no new state until the log
has regained its length, but count as caught up and healthy, and keep their shards. So every epoch fails.
--control rolls back the non-voters' disks too.
"""

from cluster import SMALL_LAYOUT, run_scenario, sleep_until, start_cluster, summarize_result

VOTER_COUNT, COPY_AGE_EPOCH_COUNT, OBSERVED_EPOCH_COUNT = 3, 15, 5


def run_test(cluster, is_control):
    sleep_until(cluster.get_close(start_cluster(cluster)) + 1.5)
    nodes = cluster.get_group("a")
    rolled_back_nodes = nodes if is_control else nodes[:VOTER_COUNT]
    for node in rolled_back_nodes:
        node.pause_process()
        node.save_disk()
        node.resume_process()
    sleep_until(cluster.get_close(cluster.get_epoch() + COPY_AGE_EPOCH_COUNT - 1) + 1.5)
    for node in rolled_back_nodes:
        node.stop_process()
    for node in rolled_back_nodes:
        node.restore_disk()
        node.start_process()
    first_epoch, failed_count = cluster.get_epoch() + 2, 0
    for epoch in range(first_epoch, first_epoch + OBSERVED_EPOCH_COUNT):
        result = cluster.get_result(epoch)
        failed_count += not result or result["status"] != "published"
        print(epoch, summarize_result(result))
    for node in nodes:
        print(node.name, "next_epoch:", node.get_metric("sodalis_group_next_epoch"), "/healthz:", node.get_text("/healthz"))
    return failed_count > 0, f"{failed_count} of {OBSERVED_EPOCH_COUNT} epochs after the restart are not published"


run_scenario(run_test, member_count=6, epoch_seconds=4, node_count=8, settings=SMALL_LAYOUT.replace("shard_count = 4", "shard_count = 16"))
