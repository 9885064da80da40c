# One time estimator

## Problem

In 0.3.0, seven mechanisms estimated or vetoed the time: the voters' majority, `ClockLimit`, a vote of the gateways,
`ConsortiumClock`, `EpochLimit`, `RemoteClock` and `TrustClock`. Gateways followed groups, which consulted gateways.
Five tests were expected to fail, and two more faults showed on real processes:

- A gateway that shared a drifting time server with one group followed it. A drift of 13 s moved its votes by three epochs.
- A gateway whose clock was corrected before its first handshake stayed cut off until a restart.

## Decision

`sodalis-net/src/time/estimator.rs` serves nodes, gateways and collectors. Reports flow in one direction, from voters
to nodes and gateways, and from gateways to collectors. No group's report is derived from an estimate.

The first design had simpler rules than the code. Each row is a case that 0.3.0 tolerated and that design would not.
All but the last two were found by comparing the rules with the existing tests.

| First design | Counterexample | Rule in the code |
| --- | --- | --- |
| A running gateway counts its wall clock as one of three confirmations of a large step. | It shares the wrong time server with two groups, submits for future epochs, and is absent when they close. | The wall clock counts only at the start. Later the ledger confirms the end of a suspension, also while a group is down. |
| A gateway accepts its first estimate unchecked. | It starts with a right clock while two groups are ahead. | It needs its wall clock, a third group or the ledger. |
| Only forward steps are checked. | After two groups step back and return, results stop for 60 s. | A large backward step needs three groups or the ledger, without a wait. |
| A gateway follows every step of up to 20 s. | One group is wrong, and another alternates between the two times. Every member abstains. | It keeps its estimate while its wall clock and a running group agree with that estimate. |
| Of two disagreeing reports, every starting process takes the earlier. | A gateway with a right clock follows a group that is an hour behind. | Only a node does, because its wall clock is no independent evidence. |
| A starting node needs three groups. | Two of three groups never fail the epochs of an outage. | Two suffice once the node has run for as long as the outage. |
| The third group must be within 20 s. | After a power loss, one group that is 50 s behind fails the next epoch, and one that is 200 s behind stops results for 280 s. | At a start among three groups, 5 minutes. Four groups need no such tolerance. |

The shared drift is fixed because the dispute refers to the previous estimate, not to the wall clock. A drifting
wall clock leaves the estimate, and then disputes nothing.

The last two rows trade one risk for another. Without the gateways' vote, two groups that restart with clocks ahead
look exactly like two that return from a long outage. The rules bound the damage of the first case by 5 minutes, or
by the duration of the fault, where 0.3.0 had none. They bound the delay of the second by the outage's length.

### A third group that has kept running

The two cases differ in one respect if the third group never stopped: its nodes still have the estimate from before the fault. A status now says whether
the report agrees with the node's confirmed estimate. A starting node takes no time that is over 20 s after every such report, unless three groups confirm it.
A first version still allowed 20 s past the ledger's next close, and clocks that were 25 s ahead then failed each epoch 5 s before its close. The fence was tried on paper as the sign of a running group. It fails for a running group whose own clocks have stepped back,
which would then stop the restart of the other two.

## A group's report

A node used to continue samples of its voters' clocks for up to 4 s, so a pause of its virtual machine made it report
an early time. Its check for suspensions waited for every voter, so a hung voter made it refuse requests.

It now reads the voters' clocks for each report, and answers as soon as a majority agrees. Requests within 10 ms share
one measurement, so a node of a group with three voters makes at most 300 such calls a second, whatever the number of
members. A status takes one more round trip within the group. A stopped voter no longer outvotes a second voter whose
clock is behind; that group is then the one wrong group.

## A paused gateway

Nothing local shows a pause that stops both clocks. The header therefore waits until two groups have answered the poll
at the close, and is signed again with a mark if both prove the close over 100 ms late. One group cannot cause the mark.
The header leaves 250 ms after the close, so only a longer round trip delays it. The shards never wait.

## Certificates

`TrustClock` takes the median of three times, and remembers no dispute. Before consortium time is known, a backward
step of the wall clock makes expired certificates valid again, as a restart with that clock always did. The end of the
ledger now [bounds that](bugs/backward-clock-revives-certificates.md).

A gateway that kept its time against two groups once abstained from an epoch that they reported as past its vote deadline,
because the refused uploads of two epochs had taken 415% of a healthy epoch's traffic. That was reverted: one faulty group
beside one wrong clock could then remove a healthy member. The retry budget bounds that traffic instead.
