# A lost voter that booted again displaced its successor

- **Found by** an independent model that tested the agreement.
- **Symptom:** both processes were healthy, and results took up to 4 s instead of 0.3 s. After a duplicate had ended, the original stayed down.
- **Cause:** the voters and the leader took any new address for a name. The displaced voter got no further entry, and so never learned of it.
- **Fix:** a name keeps its address while a caught-up process answers there. A node that has heard from no leader for 6.7 s asks the voters, and restarts its replica if a leader's membership has another address for it, or none. It joins again once the other process has ended.
- **Rejected:** restarting every voter that hears from no leader, because a group of three then waits for all of them.
- **Cost:** a change of address waits up to 0.2 s for the old one. A process that was displaced during a stall stays healthy for up to 10 s.
- **Test:** `returning_voter_gets_its_name_only_once_its_successor_has_ended`, `voter_whose_name_was_taken_during_a_pause_stops_being_ready`, and `original_node_rejoins_its_group_after_its_duplicate_has_ended`, which was an expected failure.
