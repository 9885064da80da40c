# A known scanner was lost when its range was spoofed

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A published scanner vanished under 5,000 spoofed probes an epoch from its /16. After the first fix, one of a probe an epoch still did after 150 s.
- **Cause:** A known host was accepted only below 0.05 noise records a host. Recurrence was not tested once noise had hit half of the hosts.
- **Fix:** In denser noise it is accepted if noise gives its count in the epoch with a probability of 10^-3. Any host recurs if its latest 12 probes came sooner than the zone's probes of that time explain.
- **Failed or set aside:** Testing every shorter run too gave a false vote for a spoofed host with 8 probes in 4 epochs.
- **Cost:** A spoofed probe from the address of a scanner that has just stopped is the same record as its own, and repeats its vote. The test used to forbid that. A scanner that is about as slow as the noise on its address is the same records as one that has stopped.
- **Test:** `small_spoofing::known_scanner_stays_reported_in_a_densely_spoofed_range`, `scanner_of_one_probe_an_epoch_stands_out_from_dense_noise` and `spoofed_probes_at_a_changing_rate_get_no_vote`, in `crates/sodalis-detect/tests/detection`.
