# `sign --abandon` lets the last signer fork the history (open)

- **Found by:** A review of the protocol, and an independent model that checked administration.
- **Symptom:** Two groups stored different versions 2, every epoch failed, and nothing named the cause.
- **Cause:** Two proposals with one number can both be completed, and polls compared only numbers.
- **Fix:** Only the diagnosis. A poll carries the version's hash, a node answers a different one with its own signed version, and the poller reports the fork as a refusal. `/healthz` does not name it.
- **Set aside:** Removing `--abandon`, after which one refused proposal would end all changes. A prevention needs the second proposal to name the abandoned one, which is a new signed field and file format; it was not built.
- **Cost:** A hash in each poll.
- **Test:** `node_names_a_fork_only_if_the_operators_signed_it` in `crates/sodalis-ledger/src/versions/outage_tests.rs`, beside the expected failure `node_leaves_an_abandoned_version_that_the_last_signer_has_completed`.
