# The repair of a damaged store deleted intact trends and history

- **Found by** an independent model that tested damaged stores beside size limits.
- **Symptom:** under `max_result_bytes`, one damaged page of metadata cost all trends and address history from before the ledger's oldest result.
- **Cause:** the repair deleted every row within `retention` that might depend on lost ones, and assumed that the ledger could supply them again.
- **Fix:** it deletes only segments and hours that the ledger's stored results cover whole. The history reports the earlier epochs from the first lost row on as missing.
- **Cost:** if the metadata is lost and the ledger lacks the start of the last hour, the end of the trends is unknown. They continue at the ledger's head or the next hour, which after a crash omits the unsaved epochs instead of counting any twice.
- **Test:** `damaged_page_costs_no_intact_rows_whose_results_the_size_limit_has_deleted`.
