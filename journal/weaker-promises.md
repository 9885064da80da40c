# Where the manual of 0.4.0 promised less than the goal

A model that did not write the product compared the manual with the project's goal and with itself, and listed 30 differences. This entry says what became of each in 0.4.1.
An open one has a line in the README's known issues or limits.

## The system was changed

| Difference | Change |
| --- | --- |
| One old voter beside a stopped one lost committed records. | [The group waits.](bugs/old-voter-loses-committed-records.md) |
| Undeclared snapshots of two groups gave an epoch two entries. | [They wait for five gateways.](bugs/old-disks-sign-epochs-again.md) [Five cases stay open.](bugs/second-entries-without-a-fix.md) |
| An acknowledged submission could vanish after its gateway's disk fault. | [Receipts are shown only once they are saved.](bugs/unsaved-receipts-are-shown.md) A lost disk still loses the gateway's copy, and never the groups'. |
| A ledger of three groups waited without a failure. | [A result that one group cannot store fails.](bugs/unstorable-result-stalls-ledger.md) A result that two have endorsed still waits, and P8 says so. |
| Settings covered 5,000 members, of which 2,000 got no result. | [An overload ends with its cause.](bugs/overload-outlasts-its-cause.md) The manual claims 400. |
| Innocent sources were listed. | Most causes are fixed; see the changelog. Forged packets leave the records of real ones. |

## Two pages were made to agree

- The tolerated faults name the reserve that a stalling group needs.
- A member with a wrong clock can be partial or absent, and so can one whose gateway restarts.
- The architecture names the flood with which a group can drop a contributor, as the privacy page does.
- P3 names the count threshold, and the time for which a flood vote is held.
- A node of 40 members needs 2 Gbit/s for the measured times, an upload of the large layout has 2.8 MB, and a gateway needs 50 Mbit/s.
- `status` exits with 0 while three groups are healthy.
- Every HTTP port serves 2,048 connections.
- The copy of a data directory before an upgrade omits the shares, which are the reason against backups.
- The README's limits name what a prober learns. The checker's page names the moment from which it measures the latency after a fault.

## They follow from the design

| Difference | Reason |
| --- | --- |
| Two colluding groups read every report. | Any three groups must be able to evaluate. Withstanding two [takes five groups](five-groups.md). |
| Probes, false votes and absences show what a member has reported. | They follow from [an exact list with named contributors](result-leakage.md). |
| Accepted shares are first in memory, and the spare gets none. | A receipt, which is what the gateway shows as acknowledged, follows an fsync. |
| A result with three of four signatures is whole. | Otherwise no lost group could be tolerated. For the same reason, gateways can hold different signatures, and different reasons of a failure. |
| An epoch needs 5 *full* contributors. | That only withholds more. Partial ones may have no votes, and so hide nobody. |
| `truncated: false` can hide the dropped votes of one or two members. | A mark would show their load. |
| A checkpoint fails a result that no process retains. | Nobody can then prove it. |

## They stay open

- A faulty group that floods another's link can choose the contributors.
- Naming a million hosts takes 21 epochs.
- The latency targets are missed, and nodes without CPU time miss P8.
- The container image and a running systemd are untested, and no cryptographer has reviewed the protocol.
