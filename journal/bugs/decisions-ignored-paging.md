# `/v1/decisions` ignored its paging parameters

- **Found by** an independent model that tested the consumers.
- **Symptom:** a client that read pages until an empty one never finished.
- **Cause:** `limit`, `offset` and `id_gt` were unknown parameters, which the path ignores.
- **Fix:** they select from the decisions in the order of their ids.
- **Cost:** each page hashes and sorts the matching bans.
- **Test:** `pages_by_offset_and_by_id_have_each_decision_once`.
