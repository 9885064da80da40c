# A dry run served an enforceable `text` list

- **Found by** the developers, who stated it in the manual.
- **Symptom:** a firewall that fetched the list blocked every entry before `enforce = true`.
- **Cause:** only a header told a dry run apart.
- **Fix:** in a dry run each entry is a comment. The query parameter `enforce` overrides that, like `policy.enforce`.
- **Cost:** a client that relied on the entries must add `enforce=true`.
- **Test:** `text_over_http_has_only_comments_in_a_dry_run`.
