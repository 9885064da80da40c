# A gateway with an empty disk never started if a setting needed a later version

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** A member set `submission.upload_offset_ms` or `blocklist.min_members` to a value that version 2 allowed. After the loss of its data directory, every start refused that value.
- **Cause:** Both checks ran before any version was fetched, and the installed file had only version 1.
- **Fix:** If no known version allows the settings, the start asks the groups for up to 10 s. `config check` stays offline, so it accepts such a value only once the gateway has stored the version.
- **Cost:** A start with a value that is really wrong fails after 10 s instead of at once.
- **Test:** `deployment::changes::gateway_with_an_empty_disk_fetches_the_version_that_its_settings_need`.
