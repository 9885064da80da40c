# A fragmented flood's vector depends on its rate (open)

**Open.** The code and Rust tests named below are those of 89d3bcfe and 2b12c093, which CI failed and which are reverted. CI runs the script as an expected failure.

- **Found by** an independent model that checked the clients and formats.
- **Symptom:** 200,000, 200,000 and 40,000 datagrams a second at three members give `monitor`; 0.2.0 gave `rate_limit`. A flood that starts late in an epoch gets `rate_limit`, not `block`.
- **Cause:** a member relabels `fragment` as the direct vector only if the first fragments reach its threshold too.
- **Set aside, without an implementation:** voting both vectors and blocking on both would block a `fragment` reflector in the /24 of a direct flooder. Without that block, no fragmented flood would be blocked.
- **Left to try:** relabel by the source's first fragments to the flooded destination, whatever their rate.
- **Test:** `fragmented_flood_has_the_same_vectors_at_any_rate` (expected to fail), and `reproductions/clients/unequal-fragmented-flood-only-monitored.py`.
