# The detector's limits show ordinary traffic (open, six attempts failed)

- **Found by** an independent model that reviewed the protocol. [`detector-limits.md`](../detector-limits.md) has the probers, and the limits that were closed.
- **Cause.** Ordinary records and a prober's count towards one limit, and the prober sees when its own listing changes.

## Attempts

Each is a policy in `experiments/sketch/limit-policies.patch`, on the real detector. The errors are of 60 trials, of 40 for `hosts`, and of 200 for `warm-up`. The test `measure_rate_probers` measures `warm-up` and `noise`.

    POLICY=rotate PROBER=Bare cargo test -p sodalis-detect --test detection measure_policy -- --ignored --nocapture

| `POLICY` | The change | The prober's error | Why it was not adopted |
| --- | --- | --- | --- |
| `rotate` | The worst case at every member: bare ACKs and similar records always get rows in one epoch of 13. | From 1.60M to 1.95M, which is guessing | It closes that leak, but 20 of 85 tests of floods, which all pass today, then fail. Floods of `gre`, `syn_ack`, `ack_rst` and `udp` are missed or late, and one test lists innocent senders. |
| `hosts` | The worst case at every member: the table of hosts always has its lowest limit. | HTTPS clients: 2,300, against 138,000 by guessing | A known limit is an exact reference. Today that prober does no better than guessing. |
| `rows-up` | The limit on rows is a secret 1 to 1.5 times the stated one, and two thirds of that are new in each epoch. | SYN records: from 7,500 to 210,000 for one fill, and from 75,000 to 177,000 for 10 pairs of an early and a late fill. Guessing has 217,000. | It only raises the number of fills, because a pair cancels the constant part and the rest averages out. The rows take up to half more memory, and floods [already exceed](mixed-floods-exceed-memory-limit.md) the limit. A range below the stated limit would lower the capacity. |
| `warm-up` | No destination is flooded in its warm-up. | A heavy sender's rate: from 15,000 to 21,800, which is guessing | It closes that leak, but 5 of 57 tests fail: floods that run at a start are missed. |
| `noise` | The flood threshold has three times the noise, with the same cut. | A /24 that varies: from 115,000 to 114,000, against 147,000 | No gain, and a test misses a growing flood. Noise above the cut would reach a threshold of zero. |
| `floor` | Each noise floor gets a secret, constant mean of 0 to 3 records a source. | A /24's SYNs: from 109 to 177, against 173. A prober that subtracts a range without clients: from 143 to 152. | The second prober cancels the constant. The 57 tests pass, but by calculation the floor of sparse noise rises from 5 to as much as 15 samples, which drops attackers that the rule reports from 10. |

So a limit that is equal at every member hides the traffic only if it is zero, which loses attackers.

- **Tests,** expected to fail: `crates/sodalis-detect/tests/detection/known_leaks.rs`.
