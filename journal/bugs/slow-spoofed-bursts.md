# Spoofed bursts that lasted seconds listed their forged addresses

- **Found by:** An independent model that reviewed the [rule for spoofed bursts](equal-bursts-hide-real-bots.md).
- **Symptom:** With 500 bursts a second of 2 s each from one /16, 430 forged addresses were published. Release 0.4.0 published 608.
- **Cause:** A record of over 1.25 s counted as at least two bursts, so the pairs never matched chance. A burst with a random source port also passed for a host's own lasting flow.
- **Fix:** Both rules now take the duration of a burst from the block's records: twice their median, if that is at most an epoch. The test against chance is unchanged.
- **Failed attempt:** That alone hid up to two thirds of short-lived bots whose flows an exporter had cut. Slow bursts therefore need 12 hosts with several bursts, whose pairs must mostly not follow each other directly.
- **Comparison:** `sodalis evaluate` ran 1,427 random floods with bursts or records of 0.1 to 10 s, before and after. A case counts if the bots' votes fall by a tenth, or the forged ones change by a sixth.

  | Flood | Cases | Fewer forged votes | More forged votes | Fewer votes for bots |
  | --- | ---: | ---: | ---: | ---: |
  | A spoofer | 190 | 64 | 0 | |
  | Bots with cut flows, or light reflectors | 542 | | | 0 |
  | Bots with periodic or random bursts | 313 | | | 12 |
  | Bots beside a spoofer of their range | 382 | 139 | 0 | 121 |

- **Cost:** Slow bursts now have the two costs of short ones. The 12 cases have 6,000 bots in a /16, or bots on a fifth to three fifths of a smaller range, whose returns pass through the rate of chance. Most get their votes one or two epochs later, and three lose up to half.
  Beside a spoofer, bots with the same bursts were listed only because its forged addresses were too.
- **Open:** Bursts with two source ports, and slow ones with a record for each sample, are expected failures. Slow bursts with fixed ports share their records, which are those of real flows of uneven duration.
- **Test:** `spoofed_bursts_that_last_seconds_list_no_host`, and from the other side `real_bots_with_slow_bursts_are_listed_by_themselves_and_beside_forged_ones` and `bots_whose_flows_an_exporter_cuts_are_no_slow_spoofed_bursts`.
