# A group that was down while another replaced its key and authority never rejoined

- **Found by:** An independent model that followed the operator's manual under faults.
- **Symptom:** No epoch was published after its return.
- **Cause:** It could reach only one other group under its stored history.
- **Fix:** That of [the handover](handover-deadlock-after-outage.md).
- **Cost:** The same.
- **Test:** `installed_file_adds_authorities_only_if_it_extends_the_accepted_history` in `crates/sodalis-ledger/src/versions/outage_tests.rs`.
