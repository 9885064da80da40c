# A distinct datagram was dropped, and a duplicate counted

- **Found by** an independent model that reviewed the decoders, in tests only.
- **Symptom:** of two datagrams with one number that differed only in the middle, the second was dropped. The copy of an IPFIX datagram with an unknown set counted again.
- **Cause:** [the check](duplicate-datagrams.md) hashed 96 bytes at each end, and ran only for a number behind the expected one, which an unknown set leaves unknown.
- **Fix:** it hashes the whole datagram, and also runs for a repeated number.
- **Cost:** a longer hash for each datagram (not measured).
- **Tests:** `datagram_that_differs_in_any_record_is_no_duplicate` and `duplicate_counts_once_although_one_of_its_sets_has_no_template` in `sodalis-flow`.
