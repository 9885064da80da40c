# The checker excused more than the manual

- **Found by:** A review of the fault tests.
- **Symptom:** A history passed with forged receipts, with a failed epoch after two faults among 5 voters, and with a member absent after any fault of its gateway or collector. No probe was within 300 ms of a close, so votes that a clock error moved went unseen.
- **Cause:** The checker knew neither the groups' keys nor their voters, and one test of overlap served every excuse.
- **Fix:** The history's start event has the keys, voters and deadlines. Each receipt is verified, with an encoder of the checker's own. An outage needs a lost majority of voters, excuses only the reasons that it can cause, and no absence by itself. Edge probes and five rounds are new; the checker's README lists them.
- **Looser than before:** A member with a wrong clock may be partial, as the manual now says.
- **Cost:** Histories that an earlier checker recorded no longer load.
- **Not covered:** Edge probes on several machines, whose clocks differ. A wrong clock together with a delay on one path, which is a known issue.
- **Test:** `crates/sodalis-checker/tests/excuses.rs`, and the tests of receipts and edge probes in `tests/faults.rs`.

## Runs

With 8 members, 2 collectors each, a small sketch, epochs of 2 s, a scan window of 20 s, and a debug build on 4 cores:

| Faults | Epochs | Result |
| --- | --- | --- |
| None | 153 | Exact; no mark or absence in the last 145 |
| 20 ms in each direction of every link | 115 | Exact; no mark or absence in the last 107 |
| 528 records of short pauses, link delays and wrong clocks | 329, 326 with a fault | No wrong or missing source. [11 absences](delayed-collector-keeps-member-out.md), and [one partial mark](mark-after-link-repair.md) in the epoch that began 0.1 s after a link's repair |

A first run under those faults found [an absorbed flood](recurring-faults-absorb-flood.md). A first run with delay failed 93 of 118 epochs while the
proxies copied segmented packets. They now pass unsegmented ones, and the cores are then still 63% busy.
