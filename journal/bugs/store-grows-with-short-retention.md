# A gateway's store and memory still grew at the end of a soak test

- **Found by** [the soak test](../three-group-check.md#the-soak-test), with a `retention` of 2 minutes: 100 KiB of store and 1 MiB of memory in 5 minutes.
- **The store is bounded.** The address history is deleted by whole days, withdrawn bans after an hour, and trends after 400 days. A gateway in virtual time, with 300 hosts in each result and a `retention` of 10 minutes, had a file of 412 KiB from epoch 2,340 to epoch 20,000.
- **Memory:** that run's resident memory rose from 22 to 66 MiB. `heaptrack` attributed the 6 MB between epochs 800 and 2,240 to the decoder's tables, which have fixed limits, and which grew because the test exported from a new port in each epoch. That run had no submissions and no faults.
- **Test:** `only_the_trends_grow_from_one_day_to_the_next` in `sodalis-history`. It passed at once, and nothing was fixed.
