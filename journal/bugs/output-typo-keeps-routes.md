# A typo in an output kept its routes after a crash

- **Found by:** An independent model that reviewed the withdrawal.
- **Symptom:** With `paht` for `path`, `--withdraw` could not empty the output.
- **Cause:** The withdrawal knew only the configuration file, which may have changed since the start.
- **Fix:** The gateway records its outputs in `outputs-v1.json`. The withdrawal empties those too, and then deletes the record. It ignores a record of another user, because that user could otherwise run commands as root.
- **Cost:** A new file. A hung data disk delays a withdrawal by 2 s.
- **Test:** `transitions::withdrawal_after_a_crash_survives_a_typo_in_any_key_or_value_of_an_output` and `withdrawal_runs_no_command_that_another_user_has_recorded` in the `gateway` tests.
