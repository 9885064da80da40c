# `--withdraw` logged a webhook's URL

- **Found by:** An independent model that tested the clients.
- **Symptom:** After a syntax error in the line of a `url`, the log had that line.
- **Cause:** The lenient reader of the withdrawal returned the parser's own errors.
- **Fix:** It uses `TomlError`, like every other reader of settings.
- **Cost:** None.
- **Test:** `transitions::withdrawal_logs_no_text_of_an_invalid_file` in the `gateway` tests.
