# Review of fault tests that changed after they failed

An independent model that wrote none of these changes judged them.

| Change | Was the test wrong? | Is the replacement as strict? |
| --- | --- | --- |
| [The simulated CPU backlog ends with the starvation](bugs/simulated-starvation-outlasts-fault.md) | Yes. Queued work ran at the starved speed after the competitors had gone. | Yes. The remainder is divided by the factor that lengthened it, so no CPU time is forgiven. 150 new seeds pass. |
| [A member's traffic may be 7 times the bound](bugs/starved-nodes.md) in two scenarios, instead of 4 | Yes. A shard's limit is four transmissions and one more in each 4 s, and polls of 200 ms for two open epochs alone exceed 4 times the calls. | No. 7 follows from that limit for bytes, but is fitted for calls. They reached 6.3 in `starvation`, 4.1 without the searches for tunnels, and 2.3 in `clocks-ahead`. No promise bounds them. The traffic is now [lower](bugs/gateway-traffic-in-outages.md), and the bound of 4 is an expected failure. |
| [The checker accepts partial members under two groups' wrong clocks](bugs/two-groups-clocks-ahead.md) | Yes. The mark is true. | It was not: one node's clock beside any outage excused every member, for the whole fault. Now only the clocks of most voters in two groups do (`partial_mark_of_a_healthy_member_needs_wrong_clocks_in_two_groups`). |
| [A node with the installed file takes a started version from one group](bugs/version-installed-while-stopped.md) | Yes. It demanded the refusal that split the groups. | Without the file, yes. What replaces the refusal with the file had no test: `refused_file_and_one_group_leave_no_node_with_its_version`. |
| The set-ups of `damaged-history-names-innocent-host.py`, `ledger-refill-moves-latest-back.py`, `damaged-entry-is-served.py` and `gateway-accepts-other-parties.py` | Yes. They relied on behaviour that other fixes changed. | Yes. Each passes, and still shows its bug on a build without the fix: 00cc225, or 0.2.0 for the last. |
| [`state` is fixed once the gateway has the result](bugs/state-changes-after-final.md) | No. The promise became weaker. | No fix is possible, so it is now a known issue with a test. |
| [A flood that exceeds a collector's link](bugs/flood-marks-slow-link.md) is an expected failure again | No. Its fix was undone for a leak. | Yes. It keeps its workload, limit and assertions, and the README lists it. It ends at its first failure, but `close_does_not_truncate_a_backlog_on_a_working_link` checks the mark on all four links. |
| [A collector's move](bugs/moved-collector.md) is an expected failure again | No. Its fix was undone. | Yes, with one exporter instead of two. The case that must stay partial is in `forged_record_does_not_end_the_mark_of_a_stopped_process`. |
| [Two tests of the measured timeout](bugs/port-reuse-sets-active-timeout.md) got a third record | No. Their answers were true, but one reuse of ports leaves the same records, and not to list is preferred. | No. Nothing showed that a flood stays hidden for one more timeout. `two_records_without_times_show_the_active_timeout` and its twin for files restore both inputs, as expected failures. |
| [The expected failure for flushes every 7 s](bugs/short-flush-period.md) was replaced | No. Its input is ambiguous, but its senders are innocent and still get votes. | Stricter in rates, periods and phases, but only after 100 s of regular flushes. `single_samples_that_are_exported_every_7_s_are_no_flood` is restored, and the README names the first flushes. |
| A new script's rate was lowered before its first commit | Unknown. The history shows neither the script nor the earlier rate. | If it is `flush-period-gives-false-flood.py`, its 90% of the threshold is the old test's rate. The unit test uses 95%, and also passed at 96% to 99% with a period of 7 s. |
| [Errors cause three transmissions of a shard](bugs/unavailable-group-draws-whole-burst.md), and the unit test expects three instead of four | No, but it stated the policy that the fix changed. | Stricter in both counts and delay. A demand beyond the burst is in `faulty_group_gets_a_burst_of_transmissions_and_then_one_in_each_interval`. |
| [A full socket is a loss for the scan window](bugs/overflow-unmarked-in-later-epochs.md), not for its own epoch only | Yes. It demanded no loss in epochs that lack its probes. | Stricter. It has the exact causes of every epoch until the loss ends, and shows that there is no window gap, which the start's gap hid before. |
| In the same fix, `fault_is_a_window_gap_for_the_scan_window_and_the_vote_lifetime` has `sequence_gap` instead of `socket_full` | Yes, for the same reason. | A full socket before a skipped close had no case any more. It has one again. |
| Three tests read [the allowlist's new format](bugs/damaged-allowlist.md), or expect [`outbox-v1` in a backup](bugs/backup-omits-open-receipts.md) | No. What they read has changed. | Yes. They compare the same entries and the exact list of files. |
| [Tests of fragmented flows](bugs/fragmenting-tunnel-blocked.md) have three sources instead of one | No. A single flow can be a flood, but a tunnel leaves the same records, and not to block is preferred. | It was not. For reflectors, three are stricter, because one now keeps `fragment` anyway, and both counts run. The demand on one attacker had no test: `flood_of_a_single_flow_is_direct` restores it as an expected failure. |
| [The test of a delayed flush](bugs/uneven-flush.md) skipped a period and delay of over 10.5 s | No. Those senders are innocent. | No. One expected failure stood for all skipped cases, and none checked that a flood stays listed. They run again, with that demand and at most one false epoch. |
| [The checker accepts partial members for the whole of two groups' clock fault](bugs/distant-groups-move-wall-clock.md), not only around its steps | Its demand cannot be met. A gateway sees the same if its own clock and one group's are wrong, and must be partial then. | No. One case changed from a violation to excused, and a mark with any other cause passes too during that fault. Misdated votes are still violations. The demand is now a known issue, and `two_distant_groups_make_no_healthy_member_partial` is expected to fail. |
| [`probe_fails_on_a_path_that_drops_large_packets_in_either_direction`](bugs/probe-padding-fills-slow-link.md) connects with a call instead of a probe | Yes. On a slow machine its first probe stalls, and the second is then rightly not padded. | It was not: nothing showed that a probe is padded after one that was answered at once. `slow_connection_carries_one_padded_probe_in_each_interval` now does, in virtual time. |
| [The checker accepts a partial mark after a clock's step in the last tenth of the previous epoch](bugs/suspension-moves-votes.md) | It demanded more than the promise, "at most partial", which names no epoch. But it found a real cost of that fix: one forward step can now mark two epochs. | As strict as the promise, and weaker than before. It also excuses a backward step there, and a collector's step before its last heartbeat, which need no mark. Votes are checked as before. On real gateways, forward steps at 92% and 99% of an epoch marked the next; those at 85% and 89%, and a backward one, did not. |

The old set-up of the large ledger also showed a delay beyond P8: after an outage, two groups with few gateways
[fail no epoch](bugs/late-third-group-fails-future-epochs.md) until the third returns. They cannot tell that from clocks that are ahead.
`two_groups_and_one_gateway_fail_the_epochs_of_an_outage` shows it, and is expected to fail.

## The checker's final read raced with its poller

One run reported that two submissions of the last epoch went from `acknowledged` to `pending`. The history had, in this order, `acknowledged` at 3,077 ms, `pending` at 2,901 ms and `acknowledged` at 3,077 ms.
The final read had recorded the first. The poller, which was still in its last step, then recorded its earlier answer, as it does before each change. So the gateways were right, and the recording was out of order.
The final read now waits for that step, and no poll follows it. No rule, limit or seed changed. The race has no test of its own.

## Changed with the fixes of 0.4.1

Independent models judged the first five rows by reading. Nobody but their authors has checked the others.

| Test | Change | Verdict |
| --- | --- | --- |
| `received_bytes_show_only_the_planted_leaks` | Engines wait for their inputs, and no epoch is repeated | As strict |
| `raft/restarts.rs`, `readiness.rs` | A restarted voter waits for an absent one | Stricter on lost records. The demand for progress is an expected failure. |
| `clock_steps.rs` | Five gateways instead of one after a joint restart | Weaker, as the product now is |
| Two traffic bounds in `scenarios.rs` | Their seeds draw other faults. One fault is now scripted, and the other test passes without a fix. | The second defect has no reproduction |
| `spoofing.rs`, `memory_limit.rs` | A full table of hosts marks the report | Weaker. The mark for ordinary clients was removed after that verdict. |
| The deployment guide's test | It expects the removal of `d` to be refused while `c` is down, and restarts `c` for that step | |
| `spoofed_shapes.rs` | A flood that is spoofed within a /27 lists its hosts again, as in 0.4.0; one case is an expected failure | |
| `policy_model.rs`, `enforcement.rs` | A stricter host stays inside its prefix; the test waits for the rate limit's bucket | |
| `frr_example…` | FRR gets no FlowSpec, and must install 200 routes | |
| The holdout's SNMP patterns; the recommendations' test | Narrower patterns; a `min_contributors` above `min_reporters` | |

An independent model then read the rows above without a verdict, and every test that changed afterwards. It found them as strict or stricter, except for these:

| Test | What it no longer catches |
| --- | --- |
| `spoofed_shapes.rs` | Floods within a /27 have only one case. A test of the memory limit had been deleted without a record. |
| `limit_probers.rs` | Its probers send SYN-ACKs instead of NTP answers, and so avoid the new rule for UDP answers. |
| The timeline's test in `events.rs` | An event without `occurred` passes. |
| `transitions.rs` | It does not assert that `--withdraw` names a typo. |

`list_beyond_the_netlink_buffer…` failed once because it read the output's file as soon as the kernel had the right list. By the code, a periodic update of the previous list can omit the expired entries first. The test now waits for the same script, and checks the kernel again. Only its author has checked that change.

The starvation test's case of a two-hundredth of the cores, which 0.4.0 failed, passed with one build and failed with the next. The system was not fixed further, so that case is an expected failure again. No limit or seed changed.

The two seeded tests in `transition_model.rs` had not failed, and were replaced by ones with more consumers, transitions and faults. Their random sequences differ.
One check is weaker: in a dry run with a full or hung script disk or a partition, nftables may lack the rules that only count, as the product intends.
The firewall bouncer's set may keep a ban that has timed out by the test's clock, because the kernel's clock does not follow its steps.
The gateway tests' `run_epoch` now also closes the epochs that it skips, which would otherwise be a suspension, and each test waits for its collector's start.
A flood that the store ends without having seen its end now has `flows_stopped`, also in `start_of_an_own_flood_survives_compaction_and_a_restore_until_its_end`.
The test of a rarely reported reflection port runs without baselines, because the steps of its clock prolong their warm-up.
An independent model read the later changes. It found the wait of `list_beyond_the_netlink_buffer…` as strict. In `voter_replacement.rs`, a wait of the set-up rose from 30 to 60 s, because voters without a log now wait 30 s for others; the assertions are the same.
That expected failure is now one test for each severity, because the second never ran. Each accepts only violations of P8, and that of a two-hundredth tries up to 16 seeds. The extended sweep of outages is five tests with the same 2,000 runs.

When two flood rules were undone, `spoofed_bursts_with_one_record_each_list_no_host` and `flood_of_crafted_packets_that_runs_in_a_warm_up_is_listed` became expected failures, which end at their first failing case. The first now [passes](bugs/equal-bursts-hide-real-bots.md) with all five port counts. The second still fails.

`failed_epoch_may_disclose_its_result_only_among_three_groups` demanded that four groups repeat the slow votes of a failed epoch, which [is a leak](bugs/failed-epoch-discards-slow-turn.md). It had not failed. Its replacement, `failed_epoch_may_disclose_its_result_among_any_number_of_groups`, checks the same six cases, and the lost repetition is an expected failure.
A listing of BIRD's routes that another reconfiguration interrupts no longer fails the test's own output command, which failed one `--withdraw` of the extended suite.

An independent model read the tests that changed with these last fixes. It found the others as strict, and these weaker than the promises need:

| Test | What it no longer catches |
| --- | --- |
| `released_part_of_a_growing_botnet…` | Its limit was lowered from 85% to 75% before its first commit, after it had failed. |
| `transition_model.rs` | It drops the snapshot of any failed listing, not only of an interrupted one of BIRD. |

The deployment guide's test failed because a backup now has the pending proposals. It expects them exactly when one is pending, which that model found stricter.

The output commands of `transition_model.rs` again fail if a listing fails, so no snapshot is dropped. Only BIRD's listing, which another reconfiguration can interrupt, is tried up to five times.
The timeline's test in `events.rs` compares `occurred` with the close, and `transitions.rs` asserts the cause that `--withdraw` names, so neither is weaker any more.
Two of the weaker tests above are strict again. `limit_on_rows_shows_no_ordinary_count_to_a_prober_with_ntp_answers` runs the probers of `limit_probers.rs` with the NTP answers of 0.4.0.
`single_samples_that_are_spoofed_within_a_small_range_list_no_host` has 36 floods within a /25, /26 or /27, and the test of the memory limit is back in `spoofed_shapes.rs`. Such a flood in heavy records stays an expected failure.

Three members of `received_bytes_of_all_four_triples_show_only_the_planted_leaks` again upload to the spare, and the test expects the planted leaks there.
`released_part_of_a_growing_botnet…` had its limit lowered from 85% to 75% after it had failed. The system names 83.2%, so the limit is now 82%, and 85% is an expected failure. A smaller protected part would meet it at the cost of privacy.

`steps_hide_the_ordinary_backlog_from_a_prober` was an expected failure. Its prober now allows for the [secret part of the limit](bugs/link-steps-show-backlog.md), and a second expected failure has what that does not hide.
The fillers of `comparing_repeated_fills…` now have records that are too old for a flood. They had filled the table of flood rows first, whose warning the test took for that of the slow window. No vote was lost, and the bounds are the same.
## Tests of the seal that were weakened, and are strict again

These were weakened after they had failed. The [seal](bugs/slow-member-fails-loaded-epoch.md) and the [demotions](bugs/full-links-demote-healthy-nodes.md) were fixed afterwards.

| Test | It had been weakened to | It now demands |
| --- | --- | --- |
| `links_that_need_over_an_epoch…` | Every second epoch at one of six rates | That at all six, with every member, on time |
| `uploads_that_outlast_the_maximum_seal_deadline…` | A timeout passes | A result with every member, at three rates instead of one |
| `loss_of_a_primary_during_long_uploads…` | Two members may be missing | Every member. An extended test has 16 further seeds. |
| `backlog_that_outlasts_the_maximum_seal_deadline…` | No result before the pause, and partial marks pass | No partial mark, and a complete third epoch after the load. **The result before the pause is an expected failure,** `first_epoch_under_an_excessive_load_is_published`. |
| `last_uploads_are_awaited_as_long_again…` | One member holds the seal for twice the majority's time | That only after a failover, and 2 s without one. **This is stricter for slow members, and weaker for healthy ones:** an upload that ends at 11 s beside a majority at 6 s is now left out. |
| `slow_minority_beside_a_slow_majority…` | It had always allowed one failed epoch | None |
| The starvation test in `limits.rs` | Any violation beside P8 passes | Only P8, as in 0.4.0, and a hundredth of the cores must pass. The strict demand at a two-hundredth and a thousandth is an expected failure. |

`minority_of_the_members_cannot_hold_a_seal_until_the_epoch_fails` now expects the seal at 10 s instead of 12 and 13.9 s, which is stricter.
`spoofed_flood_releases_only_real_sources` now expects `incomplete_reports` and `truncated` for 5M spoofed probes of unused space a second. An epoch has 50M of them and the tables hold 8.9M, and such evictions have set the mark since `7033a4ae`, before 0.4.1. It still requires the exact sources, and no mark for a flood of used space.
`delta_of_a_flow_that_is_older_than_the_decoder…`, which is new in 0.4.1, lost its case of a 10 s timeout when [that rule was narrowed](bugs/restart-hides-two-exports.md), because the same records are those of two parallel flows.

`restart_with_differences…` failed once on busy CPUs, because the restarted gateway of the same test process found its ledger locked. By the code, the API's detached threads can still hold the old ledger then; the failure was not repeated. A forked command cannot, because redb unlocks its file when it closes it.
The tests' restart now waits until both databases are unlocked, as they are when a real process has ended. No assertion changed.
An independent model read these changes, and found them as strict or stricter, except for the shorter wait in `last_uploads_are_awaited_as_long_again…`. It noted that the new expected failure passes if any one of its 16 seeds times out.
`one_member_leaves_the_evaluation_half…` had not failed, but now covers only majorities of up to 10 s, because a general overload awaits every recent contributor.

The runner now ends a test of the `cpu-bound` profile after 30 minutes instead of 10. Two of them, which do not read the real time, had exceeded that while the host withheld 45% of the CPU time and other work shared the rest.
In one full run, three of the first clusters failed epochs for about a minute, and their nodes logged timeouts of disk writes. The host withheld 36% of the CPU time then, and the build had just ended.
CI now flushes the build's files before the tests. That the disk was the cause is not proved.

`backlog_on_a_slow_link_names_the_member…` was an expected failure at 1 Mbit/s for one commit. [The cause is fixed](bugs/subsampling-spills-into-the-next-epoch.md), and the test is the original one, with 20 runs at that rate instead of one.
