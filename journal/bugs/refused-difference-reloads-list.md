# One refused nftables difference reloaded the whole list

- **Found by:** The benchmark with a million hosts.
- **Symptom:** Three times in 30 minutes, an epoch's changes arrived after 17 s instead of 2.5 s.
- **Cause:** Any refusal counted as a loss of the table's state. The refusals themselves were not traced; their times suggest that the kernel expired an element between its `add` and `delete`.
- **Fix:** A script that fails with one of the two observed errors gets three attempts. It fails as a whole, and its token still shows a lost state. The benchmark has not been repeated.
- **Cost:** A flushed table costs two more runs of `nft`.
- **Test:** `nftables::difference_that_is_refused_once_is_repeated_without_loading_the_whole_list`, which injects the refusal, in the `gateway` tests.
