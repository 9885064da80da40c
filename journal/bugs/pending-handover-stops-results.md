# A pending handover stopped the results of members that had not installed it

- **Found by:** An independent model that followed the operator's manual under faults.
- **Symptom:** Their ledger ended when the successor's nodes started.
- **Cause:** The successor's abort vote preceded the others' timeouts, and became evidence that only the handover could verify.
- **Fix:** Until the handover starts, the successor signs only for an epoch that the other two groups can no longer fail.
- **Cost:** Until then, epochs fail by timeout. An epoch for which the ledger waits still needs the handover installed.
- **Test:** `successor_votes_before_its_start_only_if_the_ledger_waits_for_it` in `crates/sodalis-protocol/tests/protocol/epoch_rules.rs`.
