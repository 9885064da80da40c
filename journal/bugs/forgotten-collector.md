# A gateway that lost its disk forgot a stopped collector

- **Found by** the review of window gaps.
- **Symptom:** without `expected_collectors`, the member counted in full while a collector was down.
- **Cause:** the first collector to connect made the list.
- **Fix:** without a list from the configuration, the disk or a collector, the gateway looks for its member in the ledger. If it has contributed before, it is partial as `collector_list_lost` until `expected_collectors` is set.
- **Cost:** that manual step. A member that the retained ledger lacks counts as new.
- **Test:** `gateway_without_any_list_of_collectors_stays_partial_unless_the_member_is_new` in the collector's `losses.rs`.
