# `explain` called an enforced entry a dry run

- **Found by** an independent model that checked the clients.
- **Symptom:** it printed "nothing is dropped" while an output with `policy.enforce = true` dropped the address.
- **Cause:** it read only the global setting.
- **Fix:** `/v1/explain` has `enforcing_outputs`, which the command prints.
- **Cost:** one pass over the list for each output and look-up.
- **Test:** `explain_names_the_outputs_that_enforce_an_entry_in_a_dry_run`, and `reproductions/clients/explain-denies-enforced-output.py`.
