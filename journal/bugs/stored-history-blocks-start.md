# A process that was down while its party added an authority could not start

- **Found by:** An independent model that checked administration.
- **Symptom:** Every start refused the renewed certificate, while `config check` passed.
- **Cause:** The certificate was checked against the stored history, before the installed one was offered.
- **Fix:** The transport follows `TrustedHistories`, as do the tools.
- **Cost:** None.
- **Test:** `process_starts_with_a_certificate_that_only_its_installed_history_knows` in `crates/sodalis/tests/cluster/deployment/commands.rs`.
