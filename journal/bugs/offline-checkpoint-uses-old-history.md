# An offline checkpoint signature used a replaced key

- **Found by** an independent model that followed the runbooks.
- **Symptom:** after a rotation of the long-term key, `recovery sign --offline consortium.toml` reported success. `apply` then failed without naming the signer or the cause.
- **Cause:** the runbook named the operator's file from the founding, and nothing compared it with the groups' history.
- **Fix:** the runbook exports the history. The file from `accept` has the newest version, and `sign` refuses an older history. `apply` names a file without a current key.
- **Test:** `offline_signature_needs_the_history_with_which_the_group_has_accepted`.

The same model found that keys which root copies for a rotation are unreadable for the service. That step of the guide now sets their owner and modes.
