# An abandoned version that had started locked processes out

- **Found by:** An independent model that checked the [fix for forks](abandon-forks-history.md), which caused it.
- **Symptom:** An abandoned proposal was completed and started, so the nodes refused its replacement. A node and a gateway that then started from
  empty disks with the replacement's file refused every entry from that start on.
- **Cause:** A withdrawal returns to a prefix of the history. That file has the abandoned version without signatures, in which no history may end.
- **Fix:** The process fetches the signatures from the peer that served the entry, verifies them, and then withdraws the replacement.
- **Test:** `process_without_the_signatures_of_an_abandoned_version_follows_a_ledger_that_uses_it` in `crates/sodalis-ledger/src/versions/fork_tests.rs`,
  and `reproductions/operator/started-abandoned-version-locks-out.py`.
