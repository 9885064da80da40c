# The steps of a collector's link showed its ordinary backlog

- **Found by:** An independent model that [checked for a dependence on traffic](../traffic-dependence-review.md).
- **Symptom:** An observer that caused 288 steps in a day estimated 0 to 100 kB of queued ordinary counts to 1.3 kB, against 29 kB by guessing.
- **Cause:** The backlog that raises the rate was drawn anew after each step from a public range, so it averaged out.
- **Fix:** It also has a constant part of 0 to 3 frames, which derives from the collector's TLS key, and differs for each rate. The best estimate now has an error of 26.4 kB.
- **Rejected:** A constant rate [lost votes](collector-link-shows-source-count.md). Steps that last longer each time would give the prober fewer samples, but pad a link to gigabits for a day after two floods.
- **Cost:** Up to 220 ms of counts queue before a step, instead of 160. The test's prober now allows for the constant part, and has 1,000 collectors instead of 200.
- **Open:** A prober that compares two days still measures the change to 1.5 kB; `steps_hide_a_change_of_the_ordinary_backlog_from_a_prober` is expected to fail. Each new TLS key gives it a new sample of the constant.
- **Test:** `steps_hide_the_ordinary_backlog_from_a_prober` in the collector's `link_rate.rs`.
