# A known scanner was lost when its range was spoofed

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A published scanner vanished under 5,000 spoofed probes an epoch from its /16.
- **Cause:** A known host was accepted only below 0.05 noise records a host, and otherwise needed the floor of a new one.
- **Fix:** In denser noise it is accepted if noise gives its count in the epoch with a probability of 10^-3. A single probe in such noise cannot be attributed.
- **Cost:** None measured.
- **Test:** `small_spoofing::known_scanner_stays_reported_in_a_densely_spoofed_range`, in `crates/sodalis-detect/tests/detection`.
