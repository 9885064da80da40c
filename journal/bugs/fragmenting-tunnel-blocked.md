# One new tunnel was blocked for its fragments

- **Found by** an independent model that reviewed [the labels of fragments](fragmented-flood-label.md), which caused it.
- **Symptom:** in a test, a single GRE or UDP flow with over 100,000 fragments a second got a direct vector, and so `block`. 0.2.0 limited only its fragments, and without them it is not listed.
- **Cause:** the label skipped the rule that single flows are a flood only if three converge.
- **Fix:** a source with `gre`, `ack_rst`, or `udp` to at most 4 ports keeps `fragment`, unless three heavy sources send fragments to one of its destinations (`fragments.rs`).
- **Cost:** one or two such attackers get `rate_limit`. If some members see three and others fewer, their vectors disagree, which can give `monitor`.
- **Test:** `one_or_two_new_tunnels_keep_their_fragments`. The other tests of single flows in `fragments.rs` now have three sources.
