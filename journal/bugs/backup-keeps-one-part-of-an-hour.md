# A backup keeps only one part of an hour that two stores cover (open)

- **Found by** an independent model that combined lost stores, backups and restores. It saw this once, as 52 results that the restored trends lacked.
- **Cause:** `merge_totals` takes each hour from the snapshot that has more of its epochs. If the ledger could not rebuild the start of that hour, each snapshot has epochs that the other lacks.
- **Considered:** adding both parts if the new store's address history starts after the old totals end. The retention and a salvage also move that start, and the hour would then count epochs twice.
  An exact merge needs the epochs of each hour's totals, which is a new format of the store.
- **Effect:** at most part of one hour is missing, and `published_epochs` shows that.
- **Test:** `backup_adds_the_two_parts_of_an_hour_in_which_the_gateway_has_lost_its_store` is an expected failure.
