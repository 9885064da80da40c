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
- **Test:** The `missed/pulses` patterns in `holdout/expected_failures.txt`.
