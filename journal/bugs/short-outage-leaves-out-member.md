# An outage of about a second left out a healthy member

**Fixed.** Release 0.4.0 has it too.

- **Found by** the simulation's sweep of outages.
- **Symptom:** all nodes were isolated from 0.2 to 1.5 s after a close. The epoch was published with 6 of 7 members.
- **Cause:** the groups count only longer gaps as [an outage](outage-seals-without-members.md). The member's shards for two groups were in flight, and their retransmission timeout had doubled up to the seal, 3 s after the close.
- **Fix:** around a close, the groups report every 0.2 s. If the reports of two groups pause for 0.8 s, the members get `seal_deadline_ms` from the end of that pause, up to `max_seal_deadline_ms`. One group cannot cause that.
- **Failed attempt:** a new wait after each change of the group's leader or roster. The kill of a leader then delayed an epoch with a slow member by 3 s, which an existing test forbids.
- **Cost:** a slow or stopped gateway delays a result by up to 3 s after such a pause.
- **Test:** `short_isolation_of_all_nodes_during_the_uploads_leaves_out_no_member` in `sodalis-simulation/tests/outages.rs`.
