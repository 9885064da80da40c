# The repair of a damaged store deleted intact trends and history

- **Found by** an independent model that tested damaged stores beside size limits.
- **Symptom:** under `max_result_bytes`, one damaged page of metadata cost all trends and address history from before the ledger's oldest result.
- **Cause:** the repair deleted every row within `retention` that might depend on lost ones, and assumed that the ledger could supply them again.
- **Fix:** it deletes only segments and hours that the ledger's stored results cover whole. The history reports the earlier epochs from the first lost row on as missing.
- **Failed attempt:** without the metadata, the first fix continued at the ledger's head. The finder's script still lost 32 results, because even a clean stop leaves the newest epochs unsaved. The trends now continue after the last release in the address history. A model that reviewed the fix found the same loss in a store without any segment.
- **Cost:** the results without sources that follow that release may be counted already, so they are skipped. The metadata has an optional key for that, which 0.4.0 ignores.
- **Tests:** `damaged_page_costs_no_intact_rows_whose_results_the_size_limit_has_deleted` and `lost_metadata_neither_omits_nor_repeats_a_result_in_an_hour_that_the_ledger_has_in_part`.
