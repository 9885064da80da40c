# Do the marks and calls of 0.3.0 depend on traffic?

## Method

An independent model read the changes since 0.2.0 to the loss causes, the collector and its link, the gateway's clock, delivery and health, the
uploader, and the nodes' readiness and replacement of evaluators. For each input it asked who sees the output, and whether a member's traffic or
a sender of packets moves it. Suspects were run in virtual time. No cluster ran, and no real timing was measured.

A second independent model asked the same of the changes to ingestion, replication, restores and the nodes' probes, and of the later fixes: reordering, template loss,
the timeout of a close, moved collectors, resends after resets, probe timeouts, future submissions and roster conflicts. It only read them. A third model
reproduced its findings, which are the last three. It did not read the detector's new tables, the TLS changes or the operator's commands.

## Findings

| Finding | Size | State | Test |
|---|---|---|---|
| A flood made a member partial on a link that carries its configured rate | 5 of 25 links, all of 41 to 60 Mbit/s with 50 to 250 ms each way | [Fixed](bugs/flood-marks-slow-link.md) | `flood_names_no_member_while_its_link_carries_the_configured_rate` |
| The link's limit is drawn anew for each step, so a prober who observes the link averages it out | 288 steps, one day: an error of 1.3 kB in a backlog of 0 to 100 kB, against 29 kB. The modelled prober has exact timing. | Open | `steps_hide_the_ordinary_backlog_from_a_prober` |
| `clock_uncertain` follows a link's delay, which a flood raises | A delay of 0.6 s marks a collector with a right clock after 5,000 s. A gateway has the same bounds. | Open | `flood_that_congests_the_link_makes_no_member_partial` |
| `slow_link` needs a backlog as well as a slow link | One bit an epoch | Open | `partial_mark_on_a_slow_link_does_not_depend_on_traffic` |
| A pause under 0.5 s marks only if the socket overflowed | One bit an epoch | [Open](bugs/pause-mark-shows-traffic.md) | `partial_mark_after_a_short_pause_does_not_depend_on_traffic` |
| A report that takes longer leaves in the late slot | 1.6 bits an epoch | Open | `upload_time_does_not_depend_on_the_duration_of_the_report` |
| `template_lost` can be forged after a start without templates | One bit an epoch | [Open](bugs/forged-datagram-withholds-epoch.md) | `forged_datagram_after_a_start_with_an_empty_disk_makes_no_member_partial` |
| A frame is encoded before it leaves, and decoded before its response | [A few microseconds](#the-other-leaks) | Open | None |
| The [timeout of a close](bugs/delayed-collector-keeps-member-out.md) gives `slow_link` to a backlog on a link that carries its rate, but is delayed. A quiet epoch has no mark. | One bit an epoch, at 0.25 to 0.9 s each way | [Fixed](bugs/backlog-marks-delayed-link.md), except for a flood that fills a link with over 0.5 s | `raised_rate_on_a_narrow_delayed_link_makes_no_member_partial` |
| A [flooded link's](bugs/flood-marks-slow-link.md) queue is cut at a fixed time, without secret noise. Which of a prober's sources are listed shows the link's capacity minus the ordinary counts. | Not measured. It needs a flood that exceeds the link. | Undone | `close_does_not_truncate_a_backlog_on_a_working_link` |
| A [moved collector's](bugs/moved-collector.md) mark ends once the successor has a record of each exporter | The epoch of a quiet exporter's next record, once for each move | [Undone](bugs/forged-record-retires-collector.md) | `forged_record_does_not_end_the_mark_of_a_stopped_process` |

The open findings' tests are expected to fail. These fixes were set aside on paper:

- **A limit that lasts for the process** hides the backlog's level, but shows each change of it exactly.
- **No mark for an uncertain clock** would move votes to another epoch unmarked.
- **Marking every epoch of a slow link** would make a member partial that loses nothing.

## No dependence found

| Mechanism | Why |
|---|---|
| `sequence_gap`, with reordered and copied datagrams | It only votes secretly for `incomplete_reports`. A prober could already get that vote by filling a sketch. |
| The empty template file | A forged datagram delays it by 90 s, which belongs to the finding on `template_lost`. |
| `collector_list_lost`, `record_lost`, a version's window gap, collectors with one name | They follow disks, processes and the public configuration. |
| Sizes of frames, heartbeats and their responses | They are padded or fixed, and a repeated frame takes an ordinary interval. An assignment's size follows the blocklist. |
| `ReportStall` | It has the ledger's end, a flag and the wall clock, and follows late entries. Its timing is like a poll's. |
| The gateway's writes | The record's size shows the loss causes, but the upload runs beside the writes and waits for none. |
| The held header, and relayed shards | They follow the link's delay for uploads of a fixed size. A flood on that link moves them, as it does the upload. |
| Replacement of evaluators | Step counts follow the circuits, and so the result. Another group can cause one, which moves only shards. |
| A node's readiness and health | The inputs are its disk, keys, versions, clock and ledger. |
| A gateway's new health states | They follow its ledger, disk and keys, and go to no other party. |
| Standby and durable copies, and the expiry of shares | Shards have a fixed size. Their number and times follow the roster and the uploads' slots. |
| Restores, backfills and the guard after a lost log | They follow ledgers, restarts and wall clocks. A gateway uploads only final results. |
| The nodes' probes and their timeouts | They stay within a group, and have fixed payloads. A node's load follows the uploads and the result. |
| Roster conflicts | They follow the rosters' generations. |
| Resends after resets, and the limit on a collector's retransmission timeout | They follow failed connections and lost packets, for messages whose size is fixed or padded. |
| The limit on future submissions, with its abstention | It follows the ledger and the clocks. |
| A heartbeat's new fields | They are inside the padding. The response's `open_epoch` only reorders counts within padded frames. |

## The other leaks

The review listed 18 leaks without a test that is expected to fail. All are real, and 16 now have one:

| Leaks | Tests |
|---|---|
| The monitored addresses, a flooded /24, that 16 addresses are a member's, the sampling interval, that a forged address has been sending, heavy senders in the first two epochs, and a /24 whose rate varies | `known_leaks.rs` of `sodalis-detect` |
| Raising a sketch's baseline, members above its cap, and a change of the count | `known_leaks.rs` of `sodalis-sketch` |
| A member's size by its absence, repeated absences, the IPv6 sweep, and `incomplete_reports` and `min_packets` | `known_leaks.rs` of the `privacy` tests |
| The extent of scattered space | `sample_of_scattered_space_hides_its_extent` |
| A wall clock's step that meets a backlog | `partial_mark_after_a_step_of_the_wall_clock_does_not_depend_on_traffic` |

The other two are CPU time, which takes no virtual time, so no deterministic test shows them:

- **The busy host** was [measured](upload-timing.md#priorities-with-slots) for uploads. A gateway's polls follow only its clock and the ledger, and should shift like them. A [later script](traffic-dependence-final-review.md#upload-times) measures both.
- **A frame** leaves after its counts are encoded, and is answered after they are decoded. For 0, 1,000 and 5,000 probe records, which fill a default frame, encoding took 0.1, 1.6 and 3.4 µs, and decoding 0.2, 1.1 and 4.2 µs.
  These are medians of 201 calls with warm caches. The further copies, and whether an observer can resolve that, were not measured.
