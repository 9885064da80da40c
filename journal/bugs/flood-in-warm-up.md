# A flood that started in the warm-up became the baseline

- **Found by** an independent model that checked the answers.
- **Symptom:** 25 reflectors that began 40 s after the first record were never listed, unmarked.
- **Cause:** one record of 60 s extended the warm-up of all traffic to 7 epochs.
- **Fix:** after the first 20 s, only a record whose flow began before their end is initial, and only a destination whose excess such records explain is in its warm-up.
- **Cost:** a flood of `syn_ack`, `ack_rst`, `gre` or UDP streams that starts in the first 20 s is still missed: it leaves the records of running servers and tunnels. Ten sources that each send 1,000 sampled GRE packets to one address in every epoch from the first are tunnels or a flood, and no later record differs. Neither is listed, as in 0.2.0. A cap on the first baseline would only move the error to larger tunnels, for hours. `gre_flood_that_runs_in_the_warm_up_is_listed` is expected to fail.
- **Test:** `flood_that_starts_while_long_flows_are_awaited_is_listed` and `running_flood_of_long_records_is_listed_once_they_have_arrived` in `sodalis-detect/tests/detection/missed_floods.rs`.
- **Open:** an independent model showed that NTP reflectors that begin 16 to 20 s after the first record get an alert, but no vote. Their 3 s in the warm-up stay below the threshold, so each learns 30% of its rate at once, and never exceeds that four times.
  A longer warm-up only moves those seconds. Distrusting the learned rates for another epoch would list the steady servers of any address that is flooded then. Neither was built. `reflection_that_begins_at_the_end_of_a_warm_up_is_listed` is an expected failure.
