# A start during a flood spared its light senders for good

**Fixed.**

- **Found by** the checker, [with three groups and seed 4701](../three-group-check.md). One of six gateways that restarted with an empty or an initial disk never voted for two SYN flooders again.
  The result marked that member's window gap, but such a mark ends after 600 s, and the omission would not have.
- **Cause:** the gateway started in the middle of an epoch, and found the flood in that part. It therefore rejected the warm-up, and took the other traffic of that part as the baseline.
  In the next epoch, the rest of the ordinary SYNs was an excess that no suspect explained, which is how a crowd is measured. The light flooders were spared as the heaviest senders of that crowd.
  That epoch still belonged to the warm-up, so they got their usual rate at once, and were never new again. Any first start during a flood could do the same.
- **Wrong guess:** that the partial epoch itself taught the usual rates. A search of 3,000 starts with only the flooders found nothing, because it lacked the ordinary SYNs.
  A build that logged each surge and sender showed the excess on real processes within two minutes.
- **Fix:** the packets of a rejected warm-up are no part of a crowd. Those of a trusted warm-up never were.
- **Rejected:** not rejecting a warm-up in a partial epoch. A member whose first epochs are all partial would then learn the flood as its baseline.
- **Cost:** a crowd that arrives with the warm-up's records, at a prefix that is already flooded, protects no heavy client. That was already so in a whole first epoch.
- **Test:** `light_flooders_are_listed_after_a_start_in_the_middle_of_an_epoch` in `sodalis-detect/tests/detection/recurring_faults.rs`. Without the fix, it lists 0 of 5.
