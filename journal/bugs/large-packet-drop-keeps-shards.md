# A node whose link dropped large packets kept its shards

- **Found by** an independent model that tested the agreement.
- **Symptom:** while one of four groups was down, an epoch was sometimes withheld. The node was logged neither as down nor as slow.
- **Cause,** from the logs and the code: the leader's small probes passed. The node's own link probes failed, and a failed probe gave no measurement, as a matter of liveness. Only a round that began before the bulk connections had died could demote it.
- **First fix:** a link whose probes fail counts as slow if it still carries a small call.
- **Cost:** a node that returns from a cut in the middle of a round can be demoted for about 5 s.
- **Test:** `node_whose_link_carries_only_small_calls_is_demoted_before_the_close`, which fails without the fix.
- **That was not enough for a leader.** The finder's script still showed withheld epochs. Debug logs showed that the deposed leader made no measurement at all: the small call was queued on the control connection behind a Raft message that could not pass.
- **Second fix:** the small call is a liveness probe, whose connection never carries a large message. A node also tries a voter, because it has such a connection only to those. The script then passed, with 12 of 12 epochs on busy cores.
- **Its test:** `node_whose_link_carries_only_liveness_probes_is_demoted_before_the_close`.
