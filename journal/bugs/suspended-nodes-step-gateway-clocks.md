# Suspended nodes stepped the clocks of healthy gateways

- **Found by** an independent model that tested the core.
- **Symptom:** one node in each group was suspended for 0.3 s just before the gateways' poll. Healthy members got `clock_stepped`, and 4 of 7 epochs were withheld. One node sufficed while another group's clocks were wrong.
- **Cause:** a node continues its voters' clocks by its monotonic clock, which stops in a suspension. Until the next probe response, up to 4 s later, it reported a time that was too early, with a narrow bound.
- **Fix:** nodes keep a `ClockSample` of each voter, as [gateways do of each group](suspension-moves-votes.md). If a gain of the wall clock could move the majority's time, any use of that time
  probes the voters at once. A status, an announcement and an abstention wait for the answers, and are refused after 600 ms. For that round trip, seals and uploads use the earlier time, which can only delay them.
- **Rejected:** reporting wider bounds. The sample of a stopped voter would keep them wide for ever after a step of the node's wall clock.
- **Cost:** after a suspension or a forward step of its wall clock by 10 ms, a node sends a few more probes, and those requests wait for one round trip within the group.
- **Open:** if the wall clock stops too, nothing local shows the pause. Only a probe of the voters for each gateway's poll would, which was not tried: it would triple the calls for a status.
  `node_whose_clocks_both_stop_reports_the_right_time` shows it.
- **Open, seen once:** with a hung voter and a step of 30 ms in all three groups, 0.45 s before a close, one of four trials left two members partial and withheld the epoch. None of three did before this fix.
  By reading, a node can refuse a status until the hung voter's probe fails, for 2.6 to 4.6 s. The fix stays, because the old bug needed fewer faults.
- **Tests:** `node_tells_a_suspension_from_a_step_of_its_wall_clock_before_it_reports_the_time` and `reproductions/core/suspended-nodes-step-gateway-clocks.py`.
