# The first run of failed epochs raised no alert

- **Found by** an independent model that checked the clients.
- **Symptom:** 10 epochs failed between two scrapes, and `SodalisEpochsFailing` did not fire.
- **Cause:** a series was created at its first increment, so `increase` had no sample of 0.
- **Fix:** the counters of results and submissions start with all their labels.
- **Test:** `labelled_counters_start_at_zero`.
