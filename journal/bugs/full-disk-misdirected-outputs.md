# On a full disk, a dry run kept every route and a restart withdrew them

- **Found by** an independent model that tested the outputs.
- **Symptom:** with a full output disk, `enforce = false` changed nothing, and a planned restart emptied the file.
- **Cause:** the write in place started from the entries that this process remembered, and was skipped if their number was unchanged. A longer write could also end in the middle of a prefix.
- **Fix:** it starts from the entries in the file, and is skipped only for equal bytes. It reserves any further space first. Contents that do not fit lose their comments, and then entries, so a removal or a dry run always fits. An nftables dry run whose script fails flushes the rules.
- **Cost:** each retry reads the file.
- **Test:** `full_disk_keeps_the_entries_through_a_restart_and_loses_them_in_a_dry_run` and `longer_header_does_not_cut_an_entry_on_a_full_disk`.
