# Do the fixes of 0.4.1 depend on traffic?

An independent model, which wrote none of them, read the changes from `ec810099` to `be0565dd`. It looked for a mark, message size, call count or time that another
party can see and that now depends on a member's traffic, and for secrets in logs, metrics and API answers.

## What it read

It read the diff of each crate's `src`, without unit tests and imports.

| Crates | Lines |
| --- | --- |
| `aggregator`, `ledger`, `consensus`, `net`, `mpc`, `submitter`, `sketch`, `protocol` | The added and the removed ones |
| `gateway`, `host`, `history`, `blocklist`, `collector`, `intake`, `flow`, `detect`, `sodalis` | The added ones, with two lines of context |

It then read the added lines of the same crates from `be0565dd` to `51b26492`, in the same way. Four of those commits are its own fixes:
`9ea2a881`, `6d803d7e`, `cd517207` and `51b26492`.
Another independent model read the first two. It found that the second made votes [show the member's outbound rate](bugs/subsampling-lists-innocents.md), which was then removed. A third read all commits from `0f7686de` to `53230357`, which include the last two. It found no new dependence of a size or a partial mark, and the last finding below.

A fourth read the detector, the decoder, the collector and the blocklist from `53230357` to `3298be4d`, and found no dependence of a new kind. It noted that a prober with two floods now gets two noisy answers an epoch for one /24, and that an alert's end shows whether a named sender is within 32 times its usual rate. No prober has measured either.

The first did not read the checker, the simulation, the generator, the testbed or the replay, which no member runs in production. It wrote no new prober against the flood rules.

## Findings

| Finding | State |
| --- | --- |
| [Subsampling skipped frames](bugs/subsampling-skips-frames.md), so a flood set the public mark on a busy host | Fixed |
| [The allocator's one lock](bugs/allocator-lock-stalls-listener.md) let the detector stall listeners and uploads | Fixed |
| A member's FlowSpec rules have the source ports of its own reflections, which its upstream sees | Intended, and now in the manual |
| The end of an unattributed stream flood's alert (`running_floods.rs`) compares two excesses without secret noise, so a prober's flood may show a change of that prefix's ordinary rate | A simulated prober confirmed it, and it is [fixed](bugs/end-of-stream-flood-shows-ordinary-rate.md). |
| The adjustment of weights copies the report, so a loaded member is late slightly sooner | Part of the lateness leak |
| A prober's votes show for each /24 whether a full link subsamples it, and whether it samples the member's requests. The shares of the link have no secret noise | Only read, and open. Without those two signals, subsampling [lists innocent servers](bugs/subsampling-lists-innocents.md) |

## No dependence found

| Mechanism | Why |
| --- | --- |
| The seal's allowance for overload, demotions, restores and versions | They follow uploads of fixed size, CPU time and ledgers. Nodes hold only shares and results. |
| Copy backlogs, congestion and the majority's rate of uploads | They follow the sizes and slots of uploads, and the groups' links. |
| Repeated slow votes, and their longer window gap | They follow the ledger, and not the detector's own turns. |
| The gap after a restart or a reload | It follows the settings, and whether the member has ever had a record. |
| The warm-up of a further exporter | It follows ports and sequence numbers. The manual has what that shows. |
| New causes of `incomplete_reports` | That vote is secret, and names no member. |
| Logs, metrics, alarms, configuration errors and backups | None of the new lines has a key, token or share. Those with traffic stay within the member. |

## Attempts that were undone

Each was built behind a switch, and made its expected failure pass.

| Leak | Attempt | Result |
| --- | --- | --- |
| A short pause marks only if the socket overflows | Mark each pause that the buffer could not hold at the stated capacity | With 1 MiB buffers and 16 busy loops on four cores, idle members were partial in 28 of 45 epochs, and 9 of 15 results were withheld. With the default buffer, none was partial. |
| | Treat every overflow in a pause under 0.5 s as traffic | A starved or paused collector loses votes without naming its member. Two tests of that promise fail. |
| A slow link marks only with a backlog | Mark each epoch of a slow link | Links that lose nothing are partial. Four other tests fail, among them that of the first epoch after a repair. |
| A window gap shows the end of an own allowlist entry | Set no gap | The entry's hosts lack votes for a window without a mark, and `own_rule_that_needs_discarded_records_is_a_window_gap` fails. To keep their probes, the detector would need a second set of scan tables. |
| An upload shows whether its sketch was on time | Start the slots at 550 ms | Every upload is 400 ms later, and a report that needs over 550 ms shows as before. A member can choose this with `submission.upload_offset_ms`. |

The marks have a common limit. A loss by a fault must name its member, and whether a marginal fault loses anything depends on the traffic. So a mark is either set without a loss,
missing after one, or a function of the traffic.
