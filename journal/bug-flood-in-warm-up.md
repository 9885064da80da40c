# A flood that started in the warm-up became the baseline

- **Found by** an independent model that checked the answers.
- **Symptom:** 25 reflectors that began 40 s after the first record were never listed, unmarked.
- **Cause:** one record of 60 s extended the warm-up of all traffic to 7 epochs.
- **Fix:** after the first 20 s, only a record whose flow began before their end is initial, and only a destination whose excess such records explain is in its warm-up.
- **Cost:** a flood of `syn_ack`, `ack_rst`, `gre` or UDP streams that starts in the first 20 s is still missed: it leaves the records of running servers and tunnels.
- **Test:** `flood_that_starts_while_long_flows_are_awaited_is_listed` and `running_flood_of_long_records_is_listed_once_they_have_arrived` in `sodalis-detect/tests/detection/missed_floods.rs`.
