# A pending version removed protections at once

- **Found by** an independent model that checked the connectors, and one that checked the administration.
- **Symptom:** an allowlisted prefix and a group's network were blackholed 48 h before the version started. By reading, a new `min_reporters` could also make `min_members` stop the start.
- **Cause:** the newest version stood for the governing one.
- **Fix:** protections are the union of the governing and all later versions. `min_members` stops a start only if no version has ever allowed it.
- **Test:** `version_removes_a_protection_only_when_it_starts`, `no_version_turns_an_accepted_min_members_into_an_error`.
