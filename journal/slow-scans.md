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

**A full window evicts nothing.** Below the noise floor of one epoch, a spoofed flood still brings 2.4M hosts in each. Evicting the single probes would remove those of slow scanners too. Instead, an eighth of the capacity is
reserved, and is handed out evenly over the window's epochs. The report is marked incomplete for a window.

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

## The hard limit is public (open)

A review found that only the limit for new hosts is secret. Known hosts are refused at the exact budget, so a prober can admit 1.2M hosts below the secret limit, grow them until one is
no longer released, and subtract its own bytes. Two fixes were considered, and neither has been tried. A hard limit that lies an eighth of the budget above the secret one has the same wide noise, but falls
below the window's size in many epochs of a flood, which keeps new scanners out. One that is drawn from the last eighth has little noise, and shrinks the reserve.
