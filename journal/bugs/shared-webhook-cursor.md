# Two webhooks with one URL shared a cursor

- **Found by** an independent model that checked the connectors.
- **Symptom:** after a restart, the one that had failed never got its backlog.
- **Cause:** the cursor was named by `url` and `types` only.
- **Fix:** webhooks that have both in common are told apart by `token_file`. The others keep their stored cursors.
- **Cost:** such webhooks get all retained events once more.
- **Test:** `webhooks_with_one_url_keep_their_own_backlogs`.
