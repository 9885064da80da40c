# A data disk that hung froze the blocklist

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** the list and its outputs neither added nor expired entries, and were not stale.
- **Cause:** the writes of the events, the history and the own reports took all three blocking threads, which the list needs too. A change of the allowlist and a bouncer's poll also wrote under a lock that readers need.
- **Fix:** the pool has a thread for each task. The allowlist is written outside the list's lock, and a poll waits at most 2 s for the disk.
- **Cost:** more idle-priority threads can be busy at once.
- **Tests:** `list_and_bans_follow_the_results_while_their_writes_hang`, and `output_whose_disk_hangs_is_reported_and_stops_no_other`.
