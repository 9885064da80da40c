# A restore of all groups dropped a fully signed proposal

- **Found by** an independent model that followed the runbooks.
- **Symptom:** three operators had signed a member's removal with `--start-in 48h`. After a restore from a later backup, no group had it, and no command said so.
- **Cause:** only the Raft logs have a proposal until the ledger records it, and a restore discards them.
- **Fix:** `backup` saves each pending proposal and its signatures, as the files that `consortium submit` takes. `recovery export` includes them, `recovery restore` names them, and the runbook's last step submits them.
- **Test:** `backup_keeps_a_signed_proposal_until_a_version_is_recorded`.
