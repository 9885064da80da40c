# An allowlist change removed the repeated votes of neighbours

- **Found by:** An independent model that checked clients and connectors.
- **Symptom:** Any change ended the repeated votes for each /24 that contains an allowlisted host.
- **Cause:** Every vote that overlapped any entry was deleted.
- **Fix:** Only new entries delete votes, and a vote around one stays if another vote below it explains it.
- **Cost:** None.
- **Test:** `allowlist::allowlist_removes_only_the_repeated_votes_of_its_hosts` in `sodalis-detect`.
