# Wiped former voters founded a second Raft group

- **Found by** a model that reviewed the code, and shown on real processes by another.
- **Symptom:** after a4 to a6 had replaced all voters, a1 to a3 started with empty disks and their old files. Two leaders signed as group a, and both were healthy.
- **Cause:** a starting node asked only the voters in its file and its log.
- **Fix:** before a majority of starting voters founds or restarts a group, it asks the other groups for the voters of its last roster, and includes those in its survey. Voters without a log wait up to 30 s for silent ones. The answer is only a hint, because each of them must have the group's certificate.
- **Failed attempt:** the first fix looked only for a leader. A model that reviewed it booted all six nodes together, so that the successors had none yet. `wiped_former_voters_that_boot_with_their_successors_join_them` covers that.
- **Rejected:** waiting until the other groups answer, or until the former roster does. A new or restored consortium could then not start. So the split remains possible while the successors or all other groups are unreachable.
- **Cost:** the new call `group.list_own_voters.v1`. The start of a whole group waits up to 1.5 s for it, twice with empty disks, unless two other groups answer. A new operator whose voters have other names than its predecessor's starts 30 s later.
- **Test:** `former_voters_join_their_successors_instead_of_starting_a_second_group` and `group_is_found_at_its_new_voters_by_commands_and_by_its_wiped_former_voters`.
