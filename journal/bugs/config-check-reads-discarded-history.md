# `config check` read a history that the next start discards

- **Found by:** An independent model that read the [repair of a contradicted process](contradicted-gateway-keeps-lost-version.md). It was shown only in a unit test.
- **Symptom:** After `ledger` had been moved away, the tools still used the stored history with its lost version. `config check` could so refuse files with which the process starts.
- **Cause:** Only the start looked for `contradiction.txt`.
- **Fix:** Both use one condition.
- **Cost:** None.
- **Test:** `tools_ignore_a_contradicted_history_that_the_next_start_discards` in `sodalis-ledger`.
