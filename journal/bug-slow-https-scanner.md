# A slow scanner of port 443 was never listed

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** One SYN each 30 s to a new used address never became a vote.
- **Cause:** A host's only SYN to port 443 expired after three epochs, just before the next.
- **Fix:** Its lifetime follows from the rule: 16 targets in the window have a gap of at most a fifteenth of it, so it is four epochs by default.
- **Failed or set aside:** Keeping every first SYN for 600 s needs 9M entries under typical traffic. A lifetime that follows the load would show the load to a prober.
- **Cost:** A third more HTTPS clients in the table. **Still open:** SYNs before a host's first short gap do not count, which delays the vote by as many records.
- **Test:** `used_space::slow_scan_of_https_is_reported_like_any_other`, in `crates/sodalis-detect/tests/detection`.
