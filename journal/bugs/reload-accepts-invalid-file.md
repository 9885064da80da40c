# A reload accepted files that `config check` refused

- **Found by** an independent model that tested configuration changes.
- **Symptom:** a typo in `unused_space` removed all of a member's scan votes without a mark. After another typo, the reload advised a restart that failed. `config check` in turn passed files with which a start failed, such as two equal tokens or a missing webhook token.
- **Cause:** the start, the reload and the command each had their own list of checks.
- **Fix:** they share `GatewayConfig::check_settings`, the checks of the token files, and `Participant::check_files`. The check of `collector.exporters` has moved into the table's own validation.
- **Rejected:** refusing a start for a missing signing key, or for a node's address. An outdated history causes both, and the process learns the newer one only while it runs.
- **Cost:** a gateway or collector no longer starts with a file that `config check` refuses, which is an upgrade step.
- **Test:** `start_reload_and_check_refuse_the_same_gateway_files`.
