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

## Details of the rule

The threshold's noise is cut at 60% either way. During a flood, a baseline rises by at most a 64th of the threshold in 300 s.
After 30 minutes without records, all traffic is initial again, and the usual rates remain. Packets of sources that are never reported still count towards a destination's rate.

A sender of `ack_rst`, `gre`, or UDP to a few ports or addresses looks like a tunnel or a transfer. It
counts only if 3 such senders converge. A UDP sender that repeats many ports on many addresses is a
media relay, and never counts.

An exporter's records are *initial* in its first two whole epochs, for `syn_ack`, `ack_rst`, `gre` and UDP streams in its first 20 s,
and while its age is below a record's duration plus two epochs. A destination is in its warm-up if initial records explain
half of its excess. Then the light senders' traffic, up to 500,000 packets a
second, is the baseline, and heavy senders must reach the whole threshold. All `syn_ack`, `ack_rst` and
`gre` traffic is ordinary then, and so is UDP unless it goes to random ports of a few addresses.

A destination's senders learn no usual rate while it is flooded, or exceeds its baseline by a third of the threshold.
For 6 epochs after a flood by new heavy senders, and for a sender [on probation](bugs/growing-flood.md), a twelfth suffices.
If a sender sustains the rate of its exporter's bursts for 4 epochs, their mean becomes its usual rate.

A record that lasted longer than an epoch counts at its mean rate, from its own epoch on, for its
duration or 60 s if that is shorter.

Without baselines, `udp` needs at most 4 packets a port, 3 distinct ports for every 4 records (or 1,536), and 2 for every address.

## The prober's error

The table gives a simulated prober's error, in packets a second, for a /24 whose ordinary SYN rate is 0 to 80,000 and varies by 2% to 14% between epochs. Guessing has an error of 22,000 to 23,000. Each probe is an epoch of 25,000 to 400,000 packets a second, and the target sees about half of them as floods.

    cargo run --release -p sodalis-detect --example probing 80000 30 100 300

| Probes | From its own listing | From `activity.floods` | From `spoofed_floods` |
| --- | --- | --- | --- |
| 10, with baselines and noise off | 3,000 | 2,900 | 3,000 |
| 10, from a gateway's first epoch | 22,400 | 22,500 | 22,500 |
| 100 | 20,800 | 22,200 | 22,300 |
| 1,000 | 21,600 | 21,300 | 20,500 |
