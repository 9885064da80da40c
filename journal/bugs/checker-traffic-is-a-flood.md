# The checker's scanners were a flood

- **Symptom:** With default options and no fault, the checker reported 400 to 900 wrongly released sources in each epoch. Some results were `truncated`, and
  on four cores some epochs were withheld.
- **First guess:** The detector mislabels scanners as flooders. That was wrong.
- **Cause of the sources:** Each member got about 7,000 probes an epoch, sampled at 1 in 1,000, for a few addresses of one unused /24. That stands for
  700,000 SYNs a second, and for 600 a second from each scanner, so the documented rules call it a flood. Before the flood window, a scanner's 5 to 7 samples
  stayed below the threshold of 10. They now add up, and the vote is held for 60 s, so votes of different epochs coincided.
- **Cause of `truncated`:** All 100,000 ordinary records a second were clients' ACKs to the flooded address. The detector keeps those for the flood window, which makes
  6M records, and its documented capacity is between 1.4M and 5.6M. The gateways logged `memory_limit_mib was reached` from the third epoch on. A gateway that drops a
  possible suspect votes for `incomplete_reports`, and three such votes set `truncated`. The capacity is secret and varies, so that is rare. A repetition
  had one or two such votes in 10 of 16 epochs, but never three. The logs of the original two results were not kept.
- **Cause of the withheld epochs:** The same records are judged again at every close. With eight gateways on four cores, 28 of 128 submissions missed both upload slots.
- **Fix:** Probes of unused space are unsampled. At most 2,000 ordinary records a second come from clients, and the rest are servers' data. The model and all checks are unchanged.
- **Rejected:** Modelling held votes in the checker. Whether a scanner stands out depends on secret noise, so most sources would have become uncertain.
- **Test:** `crates/sodalis-checker/tests/default_traffic.rs` passes one member's default traffic to `sodalis evaluate`. It fails with either old value. The test on real processes
  did not show the defect, because it sends a fiftieth of the scanners and records.

The clients' ACKs are back, since the [detector no longer judges them](clients-judged-at-each-close.md).
