# The votes for a pulse whose flows sampling cuts do not coincide (open)

- **Found by:** The holdout of the surge suite.
- **Symptom:** A ping flood moves between three members in pulses of 30 s. At 1 in 1,000, with timeouts of 60 and 15 s, 48 of its 60 sources are released. At 1 in 4,096, nine kinds of attack lose more.
- **Cause:** A flow that sampling cuts is exported early and short, so its vote at the first member ends before the third member's export.
- **Failed attempts:** Both hold a vote for 70 s if its records began 15 s before their arrival, instead of covering 15 s.

  | Released sources | Now | For new votes | For renewed ones too |
  | --- | ---: | ---: | ---: |
  | Pings at 1 in 1,000, of 60 | 48 | 48 | 60 |
  | Pings at 1 in 4,096 | 23 | 26 | 33 |
  | GRE at 1 in 4,096 | 59 | 60 | 76 |
  | SSDP at 1 in 4,096 | 298 | 369 | 430 |

  The first mends no case. The second mends one of ten, but every flood's last record is such a record behind a router with an inactive timeout. It would therefore make nearly every vote outlast the flood window, so neither was kept.
  At 1 in 4,096, many sources leave too few samples for any vote.
- **Third attempt:** Every vote was held for 30 s or 60 s longer, which is the most that any rule on holding can gain. The holdout has 52 cases of pulses at each interval.

  | Cases with 90% of their sources released | Now | 30 s longer | 60 s longer |
  | --- | ---: | ---: | ---: |
  | 1 in 1,000 | 51 | 52 | 52 |
  | 1 in 4,096 | 16 | 16 | 16 |

  It gains one case of 104, and would keep every ended flood in the results for that much longer, so it was not kept. A consortium whose exports are over 60 s apart can raise `flood_window_seconds`.
- **Why no rule finds the rest:** At 1 in 4,096, a pulse of 30 s leaves one sample for each 137 packets a second. A source with none is absent from the records, and one with a single sample has the record of a forged address.
  A few samples are those of an ordinary client. Two of the nine attacks get no vote even at the first member, whatever the hold.
- **Test:** The `missed/pulses` patterns in `holdout/expected_failures.txt`.
