# A refused version kept a revoked authority trusted

- **Found by:** An independent model that checked the fixes of administration and flow formats.
- **Symptom:** The groups kept answering a removed member, because the nodes' installed files ended in a cancellation of its removal that came too late.
- **Cause:** Since [the handover's fix](handover-deadlock-after-outage.md), an installed file that extends the accepted history adds its authorities.
- **First fix:** They count only until the ledger's last entry has another version than the file gives that epoch. They still counted for a second
  after each start or reload, and while epochs failed.
- **Fix:** An authority that the accepted history has revoked never admits a client. It identifies only a server within its group's networks, until that entry.
- **Why not less:** A node that was down during a valid cancellation reaches that group under no other authority, and one group may not choose its history.
- **Resolved in 0.4.0:** [Only the ledger creates a version now](../versions-in-the-ledger.md), which replaces the above. The test is `refused_file_lets_no_revoked_authority_identify_a_server`.
