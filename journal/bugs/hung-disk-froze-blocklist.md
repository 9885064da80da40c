# A hung disk froze the blocklist after a reload or a partition

- **Found by** an independent model that tested the outputs.
- **Symptom:** while the data disk hung, one reload or a partition of 12 epochs stopped all additions, and the list drained to empty.
- **Cause:** the download of a body that had left the cache waited for its write, which blocked the queue of awaited bodies. Also, during the rebuild after a reload only the new listings took results, so one read that hung froze the list and the policy.
- **Fix:** only the backlog waits for a write. The current listings keep following new results, and take the new policy at once, while a second reader builds their successor.
- **Cost:** an old body that is evicted before its write is downloaded again. During a rebuild, each new result is decoded twice, and the list lacks the entries that only older results give under the new settings.
- **Test:** `readers_get_old_bodies_whose_writes_hang` and `list_follows_the_results_and_the_policy_while_a_reload_waits_for_a_stored_result`.
