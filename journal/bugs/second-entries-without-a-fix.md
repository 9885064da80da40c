# Five ways to a second entry that stay open

Found by a review of the known limits. In each, the groups see exactly what they see in a case in which they must continue. So a rule that prevents the second entry stops that case too. Each has an expected failure.

| Case | It looks like | Test |
| --- | --- | --- |
| Several groups and five gateways start from old disks, and every process with newer results is down | A power loss after which only five members return | `consortium_with_old_disks_at_five_gateways_too_changes_no_result` |
| `group init` after a loss of all ledgers, while the gateways are down | A new consortium | `groups_that_are_founded_again_change_no_result_while_the_gateways_are_down` |
| A checkpoint fails a result that only an ignored gateway or a stopped group has | The same process is lost for good | `checkpoint_keeps_the_results_of_an_ignored_gateway` |
| A replaced group of three and a dishonest operator sign failures | An outage of the third group | `replaced_group_and_a_dishonest_operator_sign_no_entry_beside_the_handover` |
| A faulty group and an empty one of three complete a result for an epoch that they had failed | The empty group was lost during the evaluation | `group_without_a_log_and_a_faulty_one_complete_no_result_for_a_failed_epoch` |

**Old gateways.** One gateway may be the only holder of a result, so only waiting for all is safe. One member could then stop the ledger after every restart. The declared path, `recovery restore`, does wait for all.

**Founding.** The keys and version 1 are the same in both cases, and all else is lost. So the groups can avoid the second entry only if a new consortium signs nothing either.
That was built: founded groups waited for five gateways, like restarted ones. The expected failure then passed, but `new_consortium_that_restarts_without_gateways_continues_once_it_is_founded_again` failed, because the ledger stood still.
Every consortium whose groups start after its first close would have no entry until five members had joined, which the deployment guide puts after the groups' check. It could record no version meanwhile, not even one that corrects a member's key.
That trades a stall in nearly every founding for a command that the runbook forbids, and five gateways without the results would still allow the second entry. So it was undone. An option to skip the wait would be the same statement as `group init` itself.

**Ignored processes.** A result can be kept only if somebody has its certificate. The operators name the member, or sign without their group, to give exactly that up.

**The replaced group.** Two of three groups must be able to fail an epoch, or one group's outage stops the ledger. A process that has not seen the handover has the same keys and gets the same signatures in both cases.
A process that has seen it refuses the rival chain.

**The empty group.** The faulty group may keep the failure to itself, so nobody else knows of it. If a running gateway has it, the empty group fetches it before it signs. The only fix is that an empty group never helps, which was tried:
`one_of_three_groups_rejoins_from_empty_disks_without_an_operator_or_a_failed_epoch` then failed at two of its five instants, with a ledger that stood still. That trades two simultaneous faults among three groups, one of them malicious,
for a checkpoint after one ordinary loss, so it was undone. Four groups have neither problem.

## Leads that were no bugs

These rest on reading.

- **Raft's commits have one phase,** so redb may silently drop a damaged last commit. That gives an old disk, and every start already assumes one: the node votes only after a leader's new entry, or after every voter has answered.
- **Learners acknowledge before their fsync.** No commit counts them. A promotion is a membership entry, which is not deferred and syncs all earlier ones, and until it is committed the old voters' majority is needed too.
- **A submission stays `pending` with three groups** if one signs no receipt until 2 s after the result. `state` says which receipts the gateway holds, and is promised not to change afterwards. `inclusion` says that it was counted.
