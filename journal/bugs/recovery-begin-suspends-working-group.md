# `recovery begin` suspended a group that was publishing, and nothing undid that

- **Found by** an independent model that tested recoveries.
- **Symptom:** with one slow node, the command suspended a working group of three. The ledger then needed a checkpoint.
- **Cause:** the guard was the health of the node that answered. And a suspension ended only when the ledger passed it, which needed the suspended group.
- **Fix:** the guard looks only at the group's state and the ledger's progress. And until it has accepted a checkpoint, a suspended group signs for an epoch for which two other groups have signed. That is safe, because only the acceptance binds a group, and it checks the outcomes that the group has decided by then.
- **Rejected:** a command that cancels the suspension. It needs a new Raft record, and so a feature level, and the ledger would stand still until somebody ran it.
- **Cost:** an intact group that has merely restarted now refuses the command until its next result is 30 s late.
- **Tests:** `unhealthy_node_does_not_suspend_a_group_that_publishes`, `suspension_of_one_group_ends_without_a_checkpoint`, and `no_impairment_of_one_group_stalls_the_ledger` in the model check, which finds the stall under the old rule.
