# A collector on a slow link repeated one request for ever

- **Found by** an independent model that checked members.
- **Symptom:** after a backlog of 4 MiB on 5 Mbit/s, the member was absent until the collector restarted.
- **Cause:** the request could not finish within its fixed timeout, and the close waited for it without limit.
- **Fix:** messages travel in frames that shrink to fit the link, and a retry resumes where the gateway's copy ends. Heartbeats carry what has been counted, so after a fault of the link the gateway closes 0.4 s later without the rest, as `slow_link`. The newest epoch goes first. Raft's timeouts for entries and snapshots had the same mistake, and now grow with the size.
- **Cost:** on a slow link, counts that used to arrive just before the late slot now miss their epoch.
- **Test:** `backlog_on_a_slow_link_names_the_member_for_its_own_epoch_only` in the collector's `link.rs`, and `empty_node_catches_up_over_a_link_that_needs_seconds_for_the_snapshot` in the simulation's `raft.rs`.
