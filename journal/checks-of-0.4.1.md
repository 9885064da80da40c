# The last checks of 0.4.1

All ran on one virtual machine with 32 cores, whose host withheld up to two thirds of the CPU time for minutes. The product's code last changed in `70645135`.

| Check | Code | Result |
| --- | --- | --- |
| An independent model's record of clients, with 929 faults among four groups and 471 among three | `53230357` | No lost acknowledged submission, second result, wrong source or wrong order. Its checker caught 34 of 34 planted errors. Five of the 18 runs had other violations; see below. |
| The procedures of the guide and the runbooks, after a fourth group, a moved group and a replaced operator | `53230357` | All that an independent model's driver covers passed. A rollback first lost 19 epochs on saturated CPUs, and passed with less load. It did not run systemd, the package or Ansible. |
| Random backups, damaged stores, size limits, restores and checkpoints | `53230357` | Four seeds had no violation. In a fifth with both releases, a restore by 0.4.0 lost the events' `occurred` and the trends of 46 results, which was not traced. |
| `check-upgrade.py` from 0.4.0, back and forward | `0caa888b` | 77 of 77 epochs were published, with every member that was not restarting. |
| The sweep of 2,000 simulated outages | `635cb517` | All passed. |
| 600 `mixed` seeds each from 9400000 with four groups, and from 9500000 with three | `70645135` | None failed. |
| 80 members whose nodes share a core with three busy loops, after pauses of 16, 7 and 43 s | `70645135` | Every checked epoch had all members. Release 0.4.0 lost one of four after 16 s. Its control gave no verdict, because the host then withheld 30% of the CPU time. |
| One slow group | `70645135` | Descriptors rose from about 206 to at most 225, in three runs. |
| The demo | `70645135` | Three runs were right. In a fourth, at 30% of withheld CPU time, the epoch after the killed group had no sources and the wrong status; its logs were not kept. |

## The record's violations

- Two runs had partial marks, failed epochs or slow recoveries while the host withheld 60% to 70% of the CPU time. One was repeated without that, and was clean.
- Two runs had a [misdated expiry](../README.md#enforcement-and-alerts) after a corrupt store. One of them also failed an epoch with `lost_shares` after a stop of all processes, which the manual allows.
- One run with all nodes at 35 Mbit/s published an epoch without three healthy members. It is [only partly traced](seal-invariants.md).

## Not run on this code

10,000 seeds, a soak test of 300 epochs, most of `scripts/run-tests.sh extended`, and `scripts/check-installation.sh`.
