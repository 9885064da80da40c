# A refused version kept a revoked authority trusted

- **Found by:** An independent model that checked the fixes of administration and flow formats.
- **Symptom:** The groups kept answering a removed member, because the nodes' installed files ended in a cancellation of its removal that came too late.
- **Cause:** Since [the handover's fix](bug-handover-deadlock-after-outage.md), an installed file that extends the accepted history adds its authorities.
- **First fix:** They count only until the ledger's last entry has another version than the file gives that epoch. They still counted for a second
  after each start or reload, and while epochs failed.
- **Fix:** An authority that the accepted history has revoked never admits a client. It identifies only a server within its group's networks, until that entry.
- **Why not less:** A node that was down during a valid cancellation reaches that group under no other authority, and one group may not choose its history.
- **Test:** `installed_file_lets_no_revoked_authority_call_the_process` and `installed_file_adds_no_authority_once_the_ledger_contradicts_it` in
  `crates/sodalis-ledger/src/versions/outage_tests.rs`, and `server_authority_identifies_a_server_and_admits_no_client` in `sodalis-net`.
  `refused_file_lets_no_revoked_authority_identify_a_server` is expected to fail.
