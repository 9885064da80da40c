# An overloaded group sealed without healthy members

**Fixed.** Release 0.4.0 has it too. The waits below were [narrowed later](slow-member-fails-loaded-epoch.md); [the seal's invariants](../seal-invariants.md) has the rules in force.

- **Found by** the [trace of an overload](overload-outlasts-its-cause.md), the runs [with 400 members](../four-groups-on-machines.md), and simulations of [slow links](../stragglers.md).
- **Symptom:** epochs were published with 7 of 30 healthy members, or withheld with none, if the nodes' links or cores needed over 10 s for the uploads. A backlog after a pause, or the loss of a primary during long uploads, sufficed.
- **Cause:** every wait ended at `max_seal_deadline_ms`, whoever had caused the delay.

## Fix

A group cannot see why one upload is late. It can see that most are, which no single member or group can cause. Each node notes the members whose header has reached it, and the leader notes when most of those had their certificates.

| At `max_seal_deadline_ms` | The group |
| --- | --- |
| Most started uploads have no certificate, or the group lacks CPU time and has none at all | Waits, and aborts the next epoch |
| Most uploads took over `seal_deadline_ms`, and more recent contributors are still uploading than a seal may leave out | Does the same, until no certificate has arrived for as long as most uploads took |
| Certificates are still arriving | Waits, as it does before that deadline |
| Anything else | Seals |

The pause between certificates that ends a wait now grows with the load and with the overload allowance. An epoch that is not sealed in time fails.

These are the contributors of successive epochs in the simulation, with 30 members. A dash is a failed epoch. The last column is from before the second row of the rules was added.

| Links, and fault | Before | With the longer wait only | With the abort of the next epoch |
| --- | --- | --- | --- |
| 70 Mbit/s | 7, -, -, -, -, 4, 6, - | All fail | 30, -, 30, -, 30, -, 30, - |
| 60 Mbit/s | 0, 0, -, 0, -, 0, -, - | All fail | 30, -, 30, -, -, -, -, - |
| 45 Mbit/s | Always 0 | All fail | All fail |
| 100 Mbit/s, and a primary is killed | 30, 10, 21, 30 | | 30, -, -, 30, 30 |

## Failed attempts

- The next epoch was first aborted only when its predecessor timed out. Its uploads had by then taken half of the links from the predecessor's evaluation, so every epoch failed.
- The last uploads were first awaited for twice the time of the majority. After a kill, 3 of 12 members still missed that, because the next epoch's uploads paused their arrivals for 7 s. That led to the second row.
- Rejected on paper: waiting for every member whose header has arrived. Three members with slow links would fail every epoch.
- Rejected on paper: waiting whenever the group lacks CPU time. A partition of three members would then fail epochs on any busy machine.

## Regression: three slow members failed every epoch

An independent model that tested the fix gave five members links that need 4.5 s, and three others much slower ones. The second row then had no limit. It relied on two failed epochs with the same majority to end the wait for those members, but every second epoch was aborted without any.
The wait now ends with a seal, and the members that it lacks do not count in the next epoch. So they fail at most one.

## The wait for the last member

A quarter of the majority's time was tried first, and left out one of 12 members in 2 of 30 simulated losses of a primary, and in most epochs on saturated links.
With the majority's whole time, one of 36 such losses still left it out, by 0.1 s, and [one member could fail an epoch](slow-member-fails-loaded-epoch.md).

## Cost

If most members have slow links themselves, epochs fail that the others could have had. No message or format changes.
A group of 0.4.0 still seals at the deadline, but every manifest has the union of three seals.

## Tests

Four tests of the maximum deadline and the last uploads in `seal_arrivals.rs` of `sodalis-protocol`; in `sodalis-simulation`, `backlog_that_outlasts_the_maximum_seal_deadline_leaves_out_no_member` in `overload.rs`, and these in `slow_uploads.rs`:
`uploads_that_outlast_the_maximum_seal_deadline_leave_out_no_member`, which was an expected failure, `links_that_need_over_an_epoch_for_the_uploads_carry_every_second_epoch` and `loss_of_a_primary_during_long_uploads_leaves_out_no_member`.
