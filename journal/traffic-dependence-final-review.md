# Do the last fixes of 0.3.0 depend on traffic?

An independent model, which wrote none of the reviewed code, continued the [earlier review](traffic-dependence-review.md) from `0dfeb3a` to `1162a21`.
For each changed mark, health state, retry, poll, probe and readiness input, it asked who sees the output, and whether a member's traffic or a sender moves it.
It also read the TLS changes since 0.2.0 and part of the detector's new tables, which that review had left out. It is no audit.

## Findings

No public mark gained a dependence on traffic. The new leaks are in the votes. One, in the [cache of login connections](bugs/cache-shows-host-limit.md), is fixed.

| Finding | Size | Test, expected to fail |
|---|---|---|
| A login connection that [spans a loss](bugs/lost-records-of-ssh-sessions.md) does not count. So a prober's own listing shows a named member's overflow or sequence gap, although those set no public mark. | One bit an epoch | `split_connections_do_not_show_an_overflow_to_their_sender` |
| After a sequence gap, `incomplete_reports` shows whether such a connection existed. The manual stated it, without a test. | One bit an epoch | `incomplete_reports_does_not_show_the_connections_across_a_sequence_gap` |
| The table of [short active timeouts](bugs/short-active-timeout.md) admits light flows up to a public limit | 0 to 10,000 ordinary flows: an error of 35, against 2,800 | `table_of_short_timeouts_hides_the_ordinary_flows` |
| So does the count of [deferred records](bugs/short-flush-period.md) | 0 to 50,000 records of a flush: 180, against 14,000 | `limit_on_deferred_records_hides_the_records_of_a_flush` |
| Load shifts uploads by more than the manual said | [0.2 to 1.1 ms](#upload-times) | `reproductions/clocks/load-shifts-uploads.py` |

The two errors are of 8 trials with 6 steps of a bisection, whose last step sets them. No fix of these was implemented. Counting a connection across a loss lists innocent clients.
A lower limit gives false floods, and a secret higher one only [raises the number of probes](bugs/detector-limits-show-traffic.md).

These were only read, and have neither a test nor a size:

- The limit of 50,000 destinations of flushes, and the decoders' three tables of 262,144 flows, are public too.
- The floor on a host's attempts in used space includes the ordinary hosts of its range, like a flood's noise floor.
- The label of a host's fragments compares its other packets with them, so forged packets should show the rate of a light sender too.

## Upload times

The script captures the packets of a gateway with one core and 16 small shards. In 22 random epochs of 44, it gets up to 3M records a second around its upload.

| Run | Shift of the median upload, ms | Its z-score | Shift of the median poll, ms |
|---|---|---|---|
| Four with load | 1.10, 0.46, 0.66, 0.17 | 4.1, 3.8, 4.0, 3.1 | 0.21, -0.07, 0.18, -0.08 |
| Three with `--control` | 0.04, -0.29, 0.03 | 0.7, -0.5, 0.4 | 0.08, -0.07, 0.01 |

No poll's z-score exceeded 1.8. Other jobs shared the cores in the first run at least. With 4 shards, one of two runs reached the script's limit of 3.
With 48,000 sources instead of 40, neither of two did.

## No dependence found

| Mechanism | Why |
|---|---|
| An overflow's loss, kept for the scan window | It only prolongs the secret vote. It is added after the window gap is decided, and has no gap of its own. |
| A link's health at the close | It counts padded bytes, and a frame's new fields have a fixed size. [What remains](bugs/backlog-marks-delayed-link.md) was known. |
| Overdue batches, and a removed collector's messages | They change the content of padded frames, or what the gateway counts. |
| A confirmed wall clock | It follows the clocks. |
| Slower polls after the seal deadline, shards that wait for an unavailable group, the fourth transmission | They follow the group's answers, and the header's slot. |
| Reports of missing shards, and ignored abstentions | They follow the header's arrival, the node's start and the ledger. |
| Stall reports for an unconfirmed last entry | They follow ledgers and failed polls. |
| Restores, lost versions, discarded logs and reserved demotions | They follow ledgers, versions, logs and probes within a group. |
| Padded probes and handshakes, and the budget of tunnel searches | They follow a path's delay and loss. A flood on the member's link moves them, as it does the upload. |
| Tunnel quotas, and the renewal and expiry of certificates | They follow the callers' bytes, keys and clocks. |
| A stale blocklist, and its outputs | They follow the results and local files, and go to no other party. |

## Not covered

- The changes to the detector's baselines, peers, surges, bursts, feeds, flushes, long flows and scan window. Only the existing probers ran against them.
- The decoders' logic, file replay, backups, the HTTP API and the operator's commands.
- Commits after `1162a21`. No prober ran against a cluster.
