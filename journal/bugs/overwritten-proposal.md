# An overwritten proposal ended all configuration changes

- **Found by:** An independent model that checked the [fix for forks](abandon-forks-history.md), which caused it.
- **Symptom:** Two operators signed a proposal, the third refused it, and the next `propose` overwrote its file, as the guide's command does. Neither of the two could sign another version.
- **Cause:** `propose --abandon` needs the whole proposal, and `sign` recorded only its fingerprint.
- **Fix:** `sign` keeps a copy in `keys/signed-v1/`, and its refusal names that file. Release 0.2.0 kept none.
- **Test:** `operators_abandon_a_signed_proposal_whose_file_was_overwritten` in `crates/sodalis/tests/cluster/deployment/commands.rs`, and
  `reproductions/operator/overwritten-proposal-blocks-signing.py`.
