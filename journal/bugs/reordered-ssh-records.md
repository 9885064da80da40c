# Closed SSH sessions counted as idle ones if their end arrived first

- **Found by:** An independent model that checked the clients.
- **Symptom:** A client with sessions of 915 packets was blocked. A change of DSCP made two flows of each, and the exporter sent the second one first.
- **Cause:** An unsampled record without SYN of an unknown connection was discarded, so the record with SYN stayed open, and counted after the idle timeout.
- **Fix:** A connection is the sum of its records in any order. If a record makes it too long after it has counted, its attempt is removed. One whose start arrives in a later epoch than its end
  waits for the idle timeout, because further records may be pending.
- **Cost:** Brute force in that order counts 100 s after its last record. The records wait in the [cache](cumulative-flags-of-ssh-sessions.md).
- **Still open:** A middle record that arrives in a later epoch than the first and the last cannot undo a vote, which takes 16 such connections at once. Until then the records are those of
  brute force that a timeout cuts, so waiting for it would delay every such attacker by the idle timeout. `sessions_with_a_late_middle_record_are_no_brute_force` is expected to fail.
- **Test:** `split_connections_have_the_verdict_of_whole_ones` and `long_sessions_are_no_brute_force_across_epochs` in `sodalis-detect/tests/detection/split_connections.rs`, and `reproductions/clients/dscp-change-lists-closed-ssh-sessions.py`.
