# Wiped former voters founded a second Raft group

- **Found by** a model that reviewed the code, and shown on real processes by another.
- **Symptom:** after a4 to a6 had replaced all voters, a1 to a3 started with empty disks and their old files. Two leaders signed as group a, and both were healthy.
- **Cause:** a starting node asked only the voters in its file and its log.
- **Fix:** before a majority of starting voters founds or restarts a group, it asks the other groups for the voters of its last roster, and includes those in its survey. Voters without a log wait up to 30 s for silent ones. The answer is only a hint, because each of them must have the group's certificate.
- **Failed attempt:** the first fix looked only for a leader. A model that reviewed it booted all six nodes together, so that the successors had none yet. `wiped_former_voters_that_boot_with_their_successors_join_them` covers that.
- **Rejected:** waiting until the other groups answer, or until the former roster does. A new or restored consortium could then not start. So a split is possible while the successors or all other groups are unreachable.
- **Cost:** the new call `group.list_own_voters.v1`. The start of a whole group waits up to 1.5 s for it, twice with empty disks, unless two other groups answer. A new operator whose voters have other names than its predecessor's starts 30 s later.
- **Test:** `former_voters_join_their_successors_instead_of_starting_a_second_group` and `group_is_found_at_its_new_voters_by_commands_and_by_its_wiped_former_voters`.

## A split that has happened

- **Symptom:** former voters that had started during a partition or a pause of their successors stayed a second group for good.
- **Cause:** only a start looked for other voters.
- **Fix:** the two leaders outbid each other's rosters. A leader that learns of such a conflict looks up the voters that the other groups know. If one of those leads a group without any of its own voters, it asks all nodes of the shorter log to yield. Each checks that claim itself, stops its replica, and restarts it once the other group has had no majority in two polls.
- **Failed attempt:** the first fix made those nodes discard their logs and join the other group. An independent model restored a cut-off group on other machines. The stale group had the longer log, so the restored nodes became its learners, and no voter was left when the operator stopped it.
- **An older path to the same loss:** successors whose files still named the former voters took a leader among those for proof of their own removal, if its term was higher, and discarded their logs. The test on real processes showed that in two runs. A leader that shares no voter with most of a node's own voters no longer counts.
- **Rejected:** comparing terms, because former voters raise their incarnation at their start and would always win. A periodic lookup on every node, because the other groups keep one of the two rosters most of the time.
- **Cost:** the new call `raft.yield_to_rival_group.v1`, which a node of 0.4.0 refuses, and at most one lookup a second while a leader's roster conflicts. If the wrong group has the longer log, the party is down for about 10 s after its stop. While the split lasts, no fix is possible: it looks like the loss of the successors.
- **Test:** `one_of_two_raft_groups_yields_until_the_operator_stops_the_other` on real processes, and `former_voters_that_start_in_a_partition_yield_for_as_long_as_the_longer_log_runs`. The second replaces an expected failure. Its harness has no rosters, so it makes the leader's call itself, and it first makes the successors' log the longer one.
