# Attempts and proofs for the open bugs of the scan rules

Each bug here is still open, and has an expected failure. The attempts are in [`experiments/scan-rules`](../experiments/scan-rules/README.md).
Unless a section says otherwise, the figures are from one member's detector with default settings and synthetic records.

## Lost records make a client look like an attacker

A client has sessions of three records, with 15, 900 and 15 packets, and each middle record is lost with some probability. The attacker's 20 connections have
only the two small records, because it pauses between them. The first three rows are the trials of 100 in which the client gets a vote.

| Traffic | Today | Discard connections across any loss, as 0.3.0 did | Count them only if they outnumber the host's long ones |
| --- | ---: | ---: | ---: |
| 20 sessions, with a loss of 10%, 50% and 100% | 0, 0, 100 | 0, 0, 0 | 0, 0, 100 |
| 200 sessions, with 1% and 10% | 0, 85 | 0, 0 | 0, 0 |
| 200 sessions, with 60% | 100 | 0 | 100 |
| The attacker | Vote | Vote | Vote |
| The attacker, while any other record is lost | Vote | **None** | Vote |
| The attacker, with 20 more connections of 70 packets | Vote | Vote, unless a record is lost | **None, and no mark** |

The first attempt spares every client, but its vote tells a prober in each trial whether the member has lost a record. A full socket is a measure of its traffic.
The second leaks no loss, but misses an attacker without a mark, and still lists the client after a large loss.

**No rule does better.** Take three cases: (A) a client whose middle records are all lost; (B) the attacker, while as many of other hosts' records are lost; (C) the attacker without a loss.
The detector's input is the same in A and B, because a lost record leaves only a count. So a rule that spares A spares B. If it also spares C, it misses an attacker without a mark.
If it does not, a prober that acts as the attacker tells B from C. The same holds for a client that keeps only its SYNs, and a SYN scan. A loss that the results show anyway is no secret, and
[that case is fixed](bugs/fault-lists-ssh-sessions.md) for connections.

Tests: `sessions_whose_middle_records_are_lost_are_spared` and `client_whose_servers_fail_or_whose_other_records_are_lost_is_spared`.

## A monitor whose servers fail

The attempt credits a host with its established records of the whole scan window. Each host sends for 10 minutes as its row says, and then one round of SYNs a minute. The figures are its rounds with a vote, of 6.

| Host | Today | With earlier successes |
| --- | ---: | ---: |
| A monitor of 20 servers, which all fail | 3 | 0 |
| A scanner of 20 new targets a round, which has used one server | 6 | **0** |
| Forged SYNs of a host that has had 0 or 1 connections a minute | 3 | 3 |
| Forged SYNs of a host that has had 2 or 20 | 3 | **0** |

It spares the monitor, but misses the scanner without a mark. The last two rows are a new leak: 16 forged SYNs show whether a named host was the member's client in the last 10 minutes.

**No rule does better.** The failing monitor has the same records as a former client in whose name a prober forges SYNs. A rule that spares it and lists a host without
that history shows the history. Crediting only the same servers would let the prober test each server too.

Test: `client_whose_servers_fail_or_whose_other_records_are_lost_is_spared`.

## A failed epoch discards a turn of slow scanners

Repeating the turn [was built and undone](bugs/failed-epoch-discards-slow-turn.md). It saved 29 of 120 scanners on real processes. Its leak has now been measured with 40 detectors and 1,000 scanners of 0.5 to 2.5 probes
a window, of which 787 are released. If one member is absent from the repetitions, a group that has learned the first results names 19 of its 182 sources from the bands that fall. None of those can be wrong, because the votes are the same.

**No repetition is safe.** An epoch can fail after its evaluation, and a member cannot know whether it has: a faulty group can evaluate and send nothing. Any later epoch can lack a member. So publishing the same votes later computes a
second result for another member set, which the promises forbid. That includes carrying the probes into the next turn, for a scanner that has stopped. If only the members that uploaded nothing repeat theirs, the
result shows the votes of that smaller set, which the groups know. The failed entry marks the loss, and a scanner that continues is released at its next turn.

Test: `slow_votes_of_a_failed_epoch_are_repeated`.

## A scanner that is also a reflector

The attempt adds an nftables rule that drops the bare SYNs of such an entry. A gateway's script for a host with an NTP flood and a scan was loaded into a network namespace.

| From that host | Today | With the rule |
| --- | ---: | ---: |
| TCP connections, of 100 | 100 | 0 |
| NTP answers, of 100 | 100 | 100 |

The connections are a bot's probes, or the mail of an abused server whose address was also forged in a scan. Both have [the same results](bugs/reflector-role-weakens-action.md), so the rule stops both. The manual promises
that only a reflector's reflected traffic is limited. The rule also leaves UDP and ICMP attacks, and cannot be written in the formats that only list addresses.

Test: `scanner_that_has_also_reflected_is_still_filtered`.

## A collector's fault is marked only for the scan window

The attempt keeps the window gap of a member that has had records until no flood vote can depend on the fault. That takes two lines, and changes nothing with the default windows. Three reproductions of
earlier bugs ran with it on real processes. They have a scan window of 8 s and the default flood window, so the gap grows from 8 to 120 s. Two passed. The one for a short pause of a collector ended without a verdict, because it
demands an unmarked member within 60 s of each pause.

No shorter mark is right: a pulse that lies wholly in the fault leaves no record, and its vote would have been held for 60 s. So a fix exists, and it contradicts that test. It was left out, because a fault test's limits are not changed to fit a fix.

Test: `window_gap_lasts_as_long_as_the_flood_window`.

## Records whose duration is unknown

**The first delta after a restart.** The attempt limits it to 60 s if its flow is older than the collector. A flow of 600 s behind an active timeout of 60 s then has its true rate instead of a tenth. But behind a timeout of 120 to
1,800 s, steady flows get 2 to 30 times theirs, and the two tests against such false floods fail. Both exporters send the same record. Only the flow's previous record tells them apart, and a crash or the downtime loses that.
The restart gives the member a window gap, so the low rate is marked.

**Records without times.** Inferring the timeout [was built and removed](record-times.md#decisions). No inference can be right for a flow's first record: 300,000 packets are a flood of 3 s behind a short timeout, or 5,000
a second behind one of 60 s. Other flows do not decide it, because an exporter can have several timeouts. A rule that lists the first sender lists the second.

Tests: `first_delta_after_a_restart_covers_the_time_since_the_previous_record`, `second_delta_of_an_old_flow_has_its_rate_with_a_timeout_of_10_seconds` and `short_flood_in_records_without_times_is_listed`.

## Missed scans

| Attack | Why no rule lists it |
| --- | --- |
| It visits the members in turn | No epoch has three members that saw it. Repeating votes [was built](vote-lifetime.md), and is off by default because it exposes an absent member's sources. |
| It uses every address of a /21 evenly | `spoofed_probes_that_hit_each_address_in_turn_get_no_vote` has the same records from forged addresses. |
| Brute force with few samples | Samples of long sessions are the same. [Counting them](bugs/sampled-ssh-sessions.md) listed 42 of 100 innocent hosts instead of 6. |
| Unclosed brute force | Idle sessions are the same. [Counting them](bugs/unclosed-brute-force.md) listed a client of 20 servers. |
| UDP to an unknown port from a low one | A [flooded server's answers](bugs/udp-victim-on-unknown-port.md) are the same. |
| It repeats its targets four times in a window | A monitor's rounds are the same, and [it would stay listed for ever](bugs/large-monitor.md). The first three passes get votes. |

Tests: `missed_scans.rs` and `udp_scan_of_an_unknown_port_from_a_low_port_is_listed_or_marked` in `sodalis-detect`.

## A botnet of a million hosts takes 21 epochs

A member has 65,536 rows, and a scattered host needs its own at three members. If three members see the botnet, no selection names a million hosts in fewer than 16 epochs. The [four selections that were built](row-selection.md#options)
named 0.3% to 100% within 30. More rows in such an epoch would show the member's load, and 16 times as many in every epoch would multiply that part of each upload. Those results are marked `truncated`, and list every /24.

Test: `million_scattered_hosts_are_named_in_their_first_epoch`.
