# A raised threshold disabled a member's allowlist, and its start

- **Found by:** Two independent models, which checked administration and connectors.
- **Symptom:** After a version raised a threshold above the member's own, `allowlist add` succeeded without effect, and the gateway could not start again.
- **Cause:** The member's whole policy was validated against the newest version, and the error only logged.
- **Fix:** A gateway validates only what no version can change. The higher threshold applies, and the log and `config check` warn.
- **Cost:** A threshold below the consortium's is a warning at a gateway, and no longer an error.
- **Test:** `settings::raised_threshold_of_the_consortium_disables_no_allowlist` in `sodalis-collector`.
