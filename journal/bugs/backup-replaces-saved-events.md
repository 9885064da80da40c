# A backup deleted the events that it had saved

Found by an independent model that checked backups.

**Symptom.** After a gateway was restored, the next backup exited with 0 and had none of the 108 saved events.

**Cause.** `events.jsonl` was replaced by the gateway's current feed, which also lacks what has passed its retention.

**Fix.** The saved file and the feed are merged by id and time. A response that ends early, or a failed write, now fails
the command.

**Cost.** The file grows without limit, and is rewritten by each backup.

**Test.** `saved_events_survive_retention_a_new_feed_and_a_truncated_response`.
