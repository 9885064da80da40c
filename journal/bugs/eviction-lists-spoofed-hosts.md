# An overflowing window made spoofed hosts seem to recur

- **Found by:** A model that read the eviction while it fixed the floors.
- **Symptom:** With 8 MiB, 8,000 spoofed probes an epoch from a /15 gave 140 false votes in 80 epochs.
- **Cause:** Hosts were evicted by the age of their latest probe. So a host that noise had hit lately kept its older probes, while the noise was estimated from the few epochs that the others kept.
- **Fix:** Each entry of a host that is taken for noise is evicted by its own age.
- **Cost:** None measured.
- **Test:** `small_spoofing::spoofed_probes_that_overflow_the_window_get_no_vote`, in `crates/sodalis-detect/tests/detection`.
