# Slow scanners

## Problem

A scanner of 150 packets a second leaves 2.06 probes an hour in a /18. The scan rule needs 3 to 5 within 600 s, and three members must have a probe in the same
epoch. So 40 members with unsampled feeds found scanners only from 1,400 packets a second, and most infected hosts are slower.

## Options

| Option | Why not |
| --- | --- |
| A longer `scan_window_seconds` | A vote still needs a probe in its own epoch. At 2 probes an hour, three of 40 members have one in the same epoch about 0.6 times an hour, and they seldom all have 5. |
| `vote_lifetime_seconds` | Every vote is repeated in every epoch, so one absence of 10 s [exposes 16%](vote-lifetime.md) of a member's sources. |
| All members vote in the last epoch of each hour | That epoch has the hour's hundreds of thousands of sources, which exceed the rows. Its failure loses them all. |
| **A public turn for each source** | Chosen. The load is even, and the upload is unchanged. |

## Decisions

**The turn is that of a /24 or /48.** With one for each /16, the existing noise floor would have worked unchanged. But a botnet in one /16 would then have all its votes in one
epoch. So the floor comes from the other hosts of the same /24, and only hosts get votes.

**The thresholds.** With a mean of 2.06, 5.8% of the members have 5 probes, so three of 40 have them in 41% of the windows. That misses the goal of 90% in three hours. 34% have 3 probes, which the
rule for service ports already accepts. For HTTPS and unknown ports, 15% have 4, and three members do in 96% of the windows. Four are accepted only as single unsampled SYNs, because a
client's kernel retransmits. UDP to ports 53 and 123, and pings, still need 5.

**Retries.** Any repeated target first made a host a client. In an unused /24, however, two of 17 random targets coincide for 41% of the scanners. So one retry is tolerated. A repetition within 90 s
is none, because two routers may export the same packet a minute apart.

**The mark is a role.** A third kind in the attribute rows would have changed the circuits that open the services. A host's fourth role bit was spare, and is opened by the same code as the others. A source's
kind `slow_scan` follows from its hosts, so the encoding of results is unchanged. It costs a third more role cells in every epoch, also with the setting off.

**An append-only log.** The ordinary window is rewritten in every epoch, and saved as a difference. For a day, that would touch millions of entries every 10 s. Here each epoch adds one immutable
segment, sorted by phase, and a turn reads each segment by binary search. A save writes only the new segment. A host adds at most 17 targets and 2 returns to its first one, so heavy scanners cost no more than light ones.

**A full window is discarded whole.** [A full window](#a-full-window) has the reasons.

**Late probes are left out.** They would count in the next window. Their fault already gives the member a window gap.

## Results

`scan_windows` runs 40 detectors on synthetic scanners, half each of Telnet and HTTPS. Its rates are 1.33 apart. These are the lowest at which 90% were released within three windows:

| Window | Unsampled | 1 in 1,000 |
| --- | ---: | ---: |
| 600 s | 1,382 | 1,381,620 |
| 3,600 s | 130 | 172,678 |
| 86,400 s | 5.4 | 7,195 |

With the hourly window, a test releases 300 of 300 scanners of 150 packets a second within three hours, and none of 100 clients that retry 1 to 4 dead addresses at all 40 members.
The recorded campus traffic of [the flood detector's journal](flood-detector.md), which lasts 130 minutes, gives no innocent source a vote with that window either.

With a window of a day, a million hosts that send 10 probes each have a saved window of 130 MB. The test's process peaked at 304 MiB, with a restart, and over 99% of the hosts got their vote.

The guide's softflowd command was also run on a live interface. It exported 18,184 of 20,000 packets, and held the last 1,816 until the test ended, probably in its capture buffer. A feed with little traffic is therefore delayed.

## The absence leak

`vote_lifetime SEED SEQUENTIAL CHURN ABSENCES slow_scan_window_seconds=3600` uses the [reader of the vote lifetime](vote-lifetime.md#method). The figures are the percentage of the absent member's sources that it names with 90%
precision, without and with the window.

| Population and arguments | 10 s | 10 min | 1 h | Repeated absences of 10 s |
| --- | --- | --- | --- | --- |
| Mixed, `1 25 50 40` | 0.0, 0.0 | 3.8, 2.4 | 7.3, 8.8 | 9.2, 10.5 |
| Mixed, `6 25 50 200` | 0.0, 0.0 | 0.5, 1.2 | 6.3, 4.7 | 15.3, 22.0 |
| Steady, `2 0 0 40` | 0.0, 0.0 | 18.3, 15.8 | 27.6, 34.5 | 16.4, 17.5 |

The reader also looks for a source whose band is the same at all other turns. It has only 8 or 38 turns to compare, and its ranking is noisy: with the window it sometimes does worse, although it could ignore the
turns. So these are lower bounds, and a reader with weeks of results will do better. No window of a day was modelled.

The window also finds 86% of the modelled scanners that visit the members in turn, within an hour.

## A full window

The first version evicted nothing. From a secret size on it admitted only a fixed number of new hosts in each epoch, and at the exact budget it refused known hosts too. A review found the second limit
by reading, and the simulated probers showed that the first leaked as well. They run against one member with 1/256 of the default memory, which sees 0 to 200,000 slow scanners. The figures are
their errors in scanners:

| The prober | First version | Now | Guessing |
| --- | ---: | ---: | ---: |
| Adds probes of known hosts, until one is no longer released | 14,800 | 48,200 | 43,300 |
| Fills the window, and counts which of its new hosts get the fixed number of admissions | 10,000 | 44,200 | 43,300 |
| Fills it 24 times with the ordinary scanners in it, and 24 times without | Not run | 43,700 | 43,300 |

Memory is finite, so some refusal must depend on other sources. The aim was that a prober gets one noisy number for each fill, and no second number to subtract from it.

- **No limit selects among hosts.** An overflow discards the whole log. Nothing is refused before or after it, so only its epoch can be seen.
- **The limit is new after each overflow,** with a standard deviation of 8.7 MiB. A limit that is new in each epoch would be hit at its lowest draw, which varies far less.
- **A constant padding** of up to 64 MiB keeps the sums from being averaged. It grows with the number of segments, because a prober could measure a fixed one by filling the discarded log again at once. Without it, the third prober's error is 35,000.
- **An epoch with a large spoofed flood is skipped whole,** so that it does not erase a day of probes. It adds no padding either.
- **The epoch's noise floor no longer applies.** A prober could have hidden the ordinary hosts of any range under it, while the padding kept growing. The rule has a floor of its own.

| Option | Why not |
| --- | --- |
| Secret versions of both limits | A full window refuses the ordinary hosts, so after one window of flooding the prober measures the limits without them. |
| Reserve 19 targets for each admitted host | A million hosts would need 252 MB. |
| A quota for each epoch, with decoys | Every epoch gives a measurement. A refused host costs 36 bytes when it returns, instead of 12, and that difference cancels the decoys. |
| A quota for each turn, which keeps a secret sample of the hosts | It hides most, but a window of a day has 31 kB for a turn. One /24 of a research scanner fills that. |

The price is that about 5M spoofed hosts, at under 47,000 a second, erase one member's window. In the first version, as many kept nearly all new scanners out while the flood lasted.

Two things remain, by calculation. Each fill takes about 11M packets, and gives the size with an error of 8.7 MiB, which is 127,000 scanners of 4 probes. So a prober that fills the window once in each of 100
windows, before and after a change of the count, measures that change to 18,000. And ordinary probes grow faster at the start of a window than the padding does, because a host's first probe costs
more and a heavy scanner soon has its 17 targets. Comparing hundreds of fills of different ages would show that excess.
