# The scan rule did not apply at IPv6 /24, /32 and /40

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A scanner with 4 probes from each of 250 /48s of a /32 got no vote.
- **Cause:** A /48 added to its ancestors only if its own targets were a scan.
- **Fix:** A pass over the window adds up the /64s and /48s that have more targets than noise explains: 2 and 3 in a quiet range. The ancestor's own targets must be a scan.
- **Failed or set aside:** Adding every source would vote for each /24 of a spoofed /12, and for any provider with five stale clients. Without a comparison with all hosts of the ancestor, 5,000 spoofed probes an epoch from a /24 got it 8 votes in 60 epochs.
- **Cost:** One more pass over the IPv6 window at the close. **Still open:** one probe from each of 1,000 random /48s of a /32 is, record for record, a flood that is spoofed in that /32, so neither gets a vote. Two probes from different /64s of each /48 get none either.
- **The checker** then flagged a released /24 in which two of its sources had 4 probes each. Its model lacked the same rule. It now allows a member's vote for a /24 whose probes in the window reach the threshold.
- **Test:** `scan_patterns::light_ipv6_sources_add_up_in_their_ancestors` and `retries_and_spoofed_sources_add_up_in_no_ipv6_ancestor`, in `crates/sodalis-detect/tests/detection`. `single_probes_of_ipv6_sources_add_up_in_their_ancestors` is expected to fail.
