# A node whose link dropped large packets kept its shards

- **Found by** an independent model that tested the agreement.
- **Symptom:** while one of four groups was down, an epoch was sometimes withheld. The node was logged neither as down nor as slow.
- **Cause,** from the logs and the code: the leader's small probes passed. The node's own link probes failed, and a failed probe gave no measurement, as a matter of liveness. Only a round that began before the bulk connections had died could demote it.
- **Partial fix:** a link whose probes fail counts as slow if it still carries a small call.
- **Cost:** a node that returns from a cut in the middle of a round can be demoted for about 5 s.
- **Test:** `node_whose_link_carries_only_small_calls_is_demoted_before_the_close`, which fails without the fix.
- **Still open:** the finder's script still showed a withheld epoch after this fix, in the third attempt of a run on a busy machine. The faulty node had been the leader, and its successor logged it neither as down nor as slow. That case is not traced.
