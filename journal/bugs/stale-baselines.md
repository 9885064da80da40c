# A collector's long outage discarded the baselines

- **Found by** an independent model that checked a member's processes.
- **Symptom:** after 30 minutes of partial epochs, steady resolvers of 125,000 packets a second were published.
- **Cause:** partial epochs did not keep the baselines fresh, and stale ones were discarded with the peers.
- **Fix:** a partial epoch is a lower bound: it raises baselines and usual rates, and lowers none. After a real gap both are kept, and only add a warm-up.
- **Cost:** none.
- **Test:** `long_outage_lists_no_sender_that_had_grown_above_the_threshold` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
