# An unrelated version cancelled an authority that was in use

- **Found by:** An independent model that followed the operator's manual under faults.
- **Symptom:** Every epoch failed, and the group's nodes could not restart.
- **Cause:** A pending authority is trusted at once, and `propose` cancelled its version without naming it.
- **Fix:** `propose` refuses unless the party's public file or `--base-version` is given, `compare` warns, and `sign` refuses to drop the signer's newest authority.
- **Set aside:** Trusting cancelled authorities, because a cancellation must be able to revoke one. Copying them into the proposal, because every member would then have to install an urgent version unasked.
- **Cost:** One more argument for such a proposal. With `--base-version`, only a warning protects a member's authority.
- **Test:** `pending_authority_is_cancelled_only_on_purpose` in `crates/sodalis/tests/cluster/deployment/commands.rs`.
