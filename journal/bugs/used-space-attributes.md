# A scanner's attributes came from its last 64 targets

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A sweep of four ports was published with one, and 49 SYNs to port 6881 removed a vote.
- **Cause:** Evicted attempts were forgotten, and any attempt evicted any other.
- **Fix:** The epoch's evicted rows go to a table that folds at its limit. An attempt evicts only its own kind.
- **Cost:** Up to 32 MiB for each address family.
- **Test:** `used_space::attributes_cover_all_records_of_the_epoch` and `attempts_that_do_not_count_hide_no_scan`, in `crates/sodalis-detect/tests/detection`.
