# A slow scanner of port 443 was never listed

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** One SYN each 30 s to a new used address never became a vote. After the first fix, SYNs that were over 40 s apart still did not count.
- **Cause:** A host's only SYN to port 443 expired after three epochs, because most sampled SYNs are such.
- **Fix:** It stays in the table for a fifteenth of the window, within which 16 targets must have two. Then it moves to a list of 4 bytes a SYN (IPv6: 8), unless its host had an established record. That list is read when the host sends two SYNs close together.
- **Failed or set aside:** Keeping every first SYN in the table needs 9M entries under typical traffic, twice its limit. A lifetime that follows the load, or a limit on the list, would show the load to a prober. So only the table's secret limit bounds the list.
- **Cost:** Up to 313 MB for IPv4 and 245 MB for IPv6 if the table is full of such SYNs for 600 s; 36 MB for typical traffic's 9M. The figures of `limit_probing 100` changed by under 2%. The list has 10 bits of each destination, so two targets in different /22s count as one with a probability of 10^-3. Like a host's only SYN, it is lost in a restart, and it covers at most 1,800 s of a longer window.
- **Test:** `used_space::slow_scan_of_https_is_reported_like_any_other`, `isolated_first_syn_to_https_counts_for_the_whole_window` and `isolated_syns_of_a_client_or_to_few_targets_are_no_scan`, in `crates/sodalis-detect/tests/detection`.
