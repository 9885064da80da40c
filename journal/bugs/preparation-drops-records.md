# A preparation dropped probes below the memory limit

- **Found by:** The project's own comparison of preparations, reproduced by an independent model.
- **Symptom:** Among 2.7M spoofed probes, scanners with one probe before the preparation and four after it were missed.
- **Cause:** From 2M rows, the first preparation dropped each host with a single record so far, to shorten the close.
- **Fix:** Noise is dropped only at the memory limit.
- **Cost:** The close of a spoofed flood of 5M records an epoch on used space took 172 ms of CPU time instead of 25 (`close_time spoofed-flood 500000 3`, shared cores).
- **Test:** `memory_limit::preparation_drops_no_probe_below_the_memory_limit`, in `crates/sodalis-detect/tests/detection`.
