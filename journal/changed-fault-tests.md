# Review of fault tests that changed after they failed

An independent model that wrote none of these changes judged them.

| Change | Was the test wrong? | Is the replacement as strict? |
| --- | --- | --- |
| [The simulated CPU backlog ends with the starvation](bug-simulated-starvation-outlasts-fault.md) | Yes. Queued work ran at the starved speed after the competitors had gone. | Yes. The remainder is divided by the factor that lengthened it, so no CPU time is forgiven. 150 new seeds pass. |
| [A member's traffic may be 7 times the bound](bug-starved-nodes.md) in two scenarios, instead of 4 | Yes. A shard's limit is four transmissions and one more in each 4 s, and polls of 200 ms for two open epochs alone exceed 4 times the calls. | No. 7 follows from that limit for bytes, but is fitted for calls. They reached 6.3 in `starvation`, 4.1 without the searches for tunnels, and 2.3 in `clocks-ahead`. No promise bounds them. |
| [The checker accepts partial members under two groups' wrong clocks](bug-two-groups-clocks-ahead.md) | Yes. The mark is true. | It was not: one node's clock beside any outage excused every member, for the whole fault. Now only a step of most voters in two groups does, in its epoch and the next (`partial_mark_of_a_healthy_member_needs_a_step_of_two_groups_clocks`). |
| [A node with the installed file takes a started version from one group](bug-version-installed-while-stopped.md) | Yes. It demanded the refusal that split the groups. | Without the file, yes. What replaces the refusal with the file had no test: `refused_file_and_one_group_leave_no_node_with_its_version`. |
| The set-ups of `damaged-history-names-innocent-host.py`, `ledger-refill-moves-latest-back.py`, `damaged-entry-is-served.py` and `gateway-accepts-other-parties.py` | Yes. They relied on behaviour that other fixes changed. | Yes. Each passes, and still shows its bug on a build without the fix: 00cc225, or 0.2.0 for the last. |
| [`state` is fixed once the gateway has the result](bug-state-changes-after-final.md) | No. The promise became weaker. | No fix is possible, so it is now a known issue with a test. |

The old set-up of the large ledger also showed a delay beyond P8: after an outage, two groups with few gateways
[fail no epoch](bug-late-third-group-fails-future-epochs.md) until the third returns. They cannot tell that from clocks that are ahead.
`two_groups_and_one_gateway_fail_the_epochs_of_an_outage` shows it, and is expected to fail.
