# A full collector link got innocent hosts listed

- **Found by:** An independent model that tested the clients.
- **Symptom:** A DNS reflection filled the links of three collectors, which [subsampled](../subsampling-on-a-full-link.md) it. No member was partial.
  1. A crawler with two HTTP connections a second in the flooded /24, and one SYN a second to a dead address elsewhere, was blocked as a scanner.
  2. DNS servers with an unchanged 0.5 answers a second were listed as reflectors: 17 of 2,000 in the detector's test, at a factor of 8.
  3. If the member's requests were sampled too, 163 to 169 of 200 servers that it had asked got votes in the first epoch.
- **Cause:** Sampling keeps rates, but each of these rules rests on something else.
  1. The established records shared the flood's factor and have no weight, while the SYNs to other prefixes all stayed.
  2. The usual rate was learned at the old interval, so two samples at the new one exceeded it many times.
  3. The detector took a missing contact for a server that was never asked.
- **Fix:**
  1. Established records have a share of their own. Each SYN that is not sampled also saves its host's next two from sampling.
  2. At a destination that was subsampled in the flood window, a known sender's usual rate is at least one sample an epoch.
  3. Datagram contacts have a share of their own. The counts state whether a list was sampled. The detector then spares the suspects that could have been asked, until one has a record that began an epoch later, and marks the report incomplete.
- **Undone:** An independent reviewer found a fault in the first version. It chose half of the contacts by hash, like a full table. That hid 40 of 40 reflectors for 160 s after the overload, and the number that a reflection needed showed the member's outbound rate to a factor of two. It also raised the usual rates at every destination. No test has shown harm from that: `subsampling_of_one_prefix_hides_no_known_reflector_of_another` passes either way.
- **Cost:** Up to 100,000 hosts of each family in a collector's table, and two small fields for each family in each batch. A known sender needs more samples to become a reflector on a full link. A gateway of 0.4.0 ignores the new fields.
- **Limits:** A reflection of answers that a resolver could request gets no votes while requests are sampled; `sampled_requests_hide_no_concurrent_reflection` is expected to fail. A prober sees from that whether they are. A client still loses established records that precede its SYNs, or pass another collector, if a flood of TCP connections or segments hits its own server's prefix. DNS answers above 1,280 bytes are spared only by a contact that has arrived.
- **Why the third fix is not undone:** A sampled-out request leaves the records of one that was never sent. Without the fix, 163 to 169 of 200 requested servers are listed as reflectors. With it, 40 of 40 reflectors are late
  for as long as the requests are sampled, the result is marked incomplete, and answers above 1,280 bytes or with one length still get votes. A marked omission is the lesser harm.
- **Test:** `subsampling_lists_no_client_of_the_flooded_prefix_and_hides_no_scanner`, `subsampling_lists_no_steady_light_server` and `subsampling_lists_no_server_that_the_member_has_asked` in `sodalis-detect`.
