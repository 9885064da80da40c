# A full disk drained a list that nftables got as differences

- **Found by** an independent model that tested the clients.
- **Symptom:** an exempted address stayed blocked, and the kernel lost every element at its timeout.
- **Cause:** the file shrank to one block between updates, so no difference fit in place.
- **Fix:** such a file is padded to 256 KiB, and batches shrink to 1,500 elements while it cannot be replaced. If a complete script does not fit, the output stays with differences.
- **Rejected:** padding with spaces takes `nft` 8 s, and with comments of 1 KiB 2 s. Tabs are the fastest.
- **Cost:** `nft` needs about 50 ms more for each small script.
- **Test:** `nftables_differences_follow_the_list_on_a_full_disk`.
