# A second webhook with the same URL made the first skip its backlog

- **Found by:** An independent model that tested outputs and receivers.
- **Symptom:** While its receiver was down, a webhook got a neighbour with another template. It never delivered the pending `own_flood_started`.
- **Cause:** The name of a cursor depended on how many webhooks shared `url` and `types`, and then on the template and the token file.
- **Fix:** The store keeps the set of webhooks of each `url` and `types`, and moves the cursors in one transaction when the set changes. An edited webhook takes the earliest position of those that it replaces. The names are those of 0.4.0, so a rollback finds them.
- **Rejected:** Always naming a cursor by all settings. An edited template would then lose the backlog.
- **Cost:** If two webhooks of one set are edited at once, one may repeat events.
- **Test:** `restarts::webhook_keeps_its_backlog_when_its_neighbours_or_its_token_file_change` in the `gateway` tests.
