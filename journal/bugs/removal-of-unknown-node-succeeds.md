# `group remove` reported success for a mistyped name

- **Found by** an independent model that followed the runbooks.
- **Symptom:** the command exited with 0, and the lost node stayed in the group.
- **Cause:** the call accepts an absent node, because it may be retried after it has committed.
- **Fix:** the command first looks the name up in the group's roster. `set-voters` likewise refuses a repeated name, with which a typing error left two voters.
- **Cost:** a second run of the same command now fails.
- **Test:** `replace_all_voters` in `deployment/administration.rs`.
