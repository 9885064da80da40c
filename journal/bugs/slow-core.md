# Drops on a core that is too slow do not name the member (open)

- **Found by** the review of unmarked losses.
- **Symptom:** by the code, a listener with a whole core that cannot read the stated capacity reports `socket_full`, which is only a secret vote.
- **Why no fix keeps both promises:** such a listener loses records exactly when its traffic exceeds some rate below the stated one. A mark in those
  epochs, by the rate that it reads or by a benchmark of its core, shows that the traffic exceeded that rate, and lets any flood withhold the results
  during which it matters. A mark that ignores the traffic names the member in every epoch.
- **Test:** `drops_on_a_core_that_is_too_slow_for_the_stated_capacity_name_the_member` in the collector's `epoch_counter/tests.rs`, which is expected to fail.
