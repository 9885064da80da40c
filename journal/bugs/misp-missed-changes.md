# MISP missed changes of `enforce`, and deletions after a restore

- **Found by** independent models that tested the outputs and recovery.
- **Symptom:** a dry run changed `to_ids` but no timestamp. Attributes that were served after a backup were never deleted once it was restored. A slow scanner's `last_seen` was in the future.
- **Cause:** modifications ignored `enforce`. Deletions followed only from the stored attributes. `last_seen` was derived from the expiry.
- **Fix:** a change of `enforce` modifies every entry. For two days after a loss of the store, each host in the address history of that period counts as served. Each entry keeps the close of its last epoch.
- **Cost:** after a loss, the feed also deletes attributes that it never served, and each fetch reads up to 200,000 rows of the history.
- **Test:** `crates/sodalis/tests/gateway/misp_feed.rs`.
