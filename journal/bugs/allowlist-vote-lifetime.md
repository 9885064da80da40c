# A vote outlived `allowlist add` by its lifetime

- **Found by:** An independent model that checked clients and connectors.
- **Symptom:** With `vote_lifetime_seconds`, an active scanner stayed released after it was allowlisted.
- **Cause:** The close after the change still had the host's records, and stored its vote again.
- **Fix:** The change removes those records.
- **Cost:** None.
- **Test:** `allowlist::allowlist_removes_only_the_repeated_votes_of_its_hosts` in `sodalis-detect`.
