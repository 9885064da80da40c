# A refused version kept a revoked authority trusted

- **Found by:** An independent model that checked the fixes of administration and flow formats.
- **Symptom:** The groups kept answering a removed member, because the nodes' installed files ended in a cancellation of its removal that came too late.
- **Cause:** Since [the handover's fix](bug-handover-deadlock-after-outage.md), an installed file that extends the accepted history adds its authorities.
- **Fix:** They count only until the ledger's last entry has another version than the file gives that epoch.
- **Cost:** They count again for about a second after each start or reload of the file, or until the next epoch that does not fail.
- **Test:** `installed_file_adds_no_authority_once_the_ledger_contradicts_it` in `crates/sodalis-ledger/src/versions/outage_tests.rs`.
