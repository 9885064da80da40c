# A backup kept only one part of an hour that two stores cover

- **Found by** an independent model that combined lost stores, backups and restores. It saw this once, as 52 results that the restored trends lacked.
- **Cause:** `merge_totals` took each hour from the snapshot that had more of its epochs. If the ledger could not rebuild the start of that hour, each snapshot had epochs that the other lacked.
- **Fix:** a store keeps the [totals of single results](damaged-ledger-loses-trends.md) of each hour that lacks earlier ones. The merge adds those that follow the saved snapshot's end to that snapshot's hour. That is exact also if the parts overlap, and for further backups in the same hour.
- **Rejected:** adding both parts if the new store's address history starts after the old totals end. The retention and a salvage also move that start, and the hour would then count epochs twice.
  Computing the hour from the backup's results would lose the ASes, and the results that no group retains.
- **Cost:** up to an hour of such rows stays for 400 days after each gap.
- **Tests:** `backup_adds_the_two_parts_of_an_hour_in_which_the_gateway_has_lost_its_store`, which was an expected failure, `backups_unite_the_parts_of_an_hour_wherever_the_new_store_starts` and `only_an_hour_that_lacks_results_keeps_the_totals_of_single_ones`.
