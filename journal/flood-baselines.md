# Floods as an excess over a baseline

## Problem

A fixed threshold on a destination's total tells a prober the rest of that total. Ten epochs of bisection
gave the ordinary SYN rate to 2,600 packets a second, from the prober's own listing or from `activity`.
The same rule listed steady media at 1:1000, and every client that sent a flooded host 10 packets.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| A gateway without baselines | Zero leaks as before. The first epoch's total hides a running attack for good. | The light senders' total. A prober's error from the first epoch is that of guessing. |
| 50,000 packets a second on a quiet /24 | A lower threshold needs less noise than busy destinations vary by. One that follows the baseline shows the baseline. | A quarter of the threshold, from new heavy senders only |
| Bystanders | A multiple of the median sender shows the median. | A fixed rate, and each source's own usual rate |
| Random UDP ports | The test on the destination's records can be diluted, which counts the ordinary ones. | A test on each source's records |
| `spoofed_floods` | 4,096 noise records include ordinary clients. | Also an excess of light senders, and a secret constant factor on the 4,096 |

The rejected options were set aside on paper.

## Defaults

From the examples `probing` and `recall`, on synthetic traffic. Guessing has an error of 22,500.

| Noise, packets a second | Error after 100 probes, by listing | By `activity.floods` |
| --- | --- | --- |
| 0 | 18,000 | 19,000 |
| 10,000 | 20,900 | 23,100 |
| **20,000** | 20,800 | 22,000 |

With 100 to 300 trials the last two rows do not differ. 20,000 is the most that keeps a flood of twice the
threshold clear of three standard deviations with a margin.

| Setting | Effect on two seeds |
| --- | --- |
| Source rate 10 | 28 of 80 unsampled bystanders are listed |
| Source rate **100** | None is |
| Source rate 1,000 | 31 of 80 sources of a 50,000 packets/s flood are missed |
| Baseline 60 s | A GRE flood beside tunnels that had just doubled is missed |
| Baseline **300 s** or 1,800 s | No miss. The shorter learns a new peer in about 90 s. |

## Wrong guesses

- **Noise would hide the rate for good.** It hides the mean. The width of the transition still shows the
  variance, and 1,000 probes cut the error to 15,700. That explanation was wrong too: the cause was
  [the limit on a baseline's rise](detector-limits.md).
- **Bare ACKs would be cheap.** A feed of 90% clients' ACKs went from 20 to 98 ns a record. Sampling single
  segments down to 1:32 and a bitmap in front of the host table gave 24 against 11, on a quieter machine.
  Thinning by load was set aside, because a prober could measure the load.
- **One usual rate for each source would do.** On 40 members, 4 of 30 epochs lacked a flooder whose /24
  also held a busy client of other destinations. Tests with six members never had such a /24. A peer now
  also records the /16s that it sends to.
