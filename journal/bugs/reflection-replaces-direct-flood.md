# A small reflection took the name and the rate of a large UDP flood

- **Found by:** An independent model that tested the clients.
- **Symptom:** 60,000 reflected packets a second beside 1.5M spoofed ones gave a result with `udp_reflection` at over 1M, and no `udp`.
- **Cause:** Both add to the totals of `udp`. Those had one alert, which took the highest vector among the votes.
- **Fix:** Each vector of the votes has its own alert. The excess that they leave is a flood of `udp` if it reaches the threshold, and otherwise belongs to the heaviest vector. New senders from the reflectors' ports count as
  reflected however light they are. A held alert of `udp` is removed only if the reflection explains most of its epoch. Fragments of direct and of reflected floods are divided in the same way.
- **Regression:** An independent model that reviewed the fix got a spoofed `udp` flood beside every reflection with a long record. That record reached an epoch whose rows had left the flood window, so nothing explained it. Only the
  window's epochs are divided now. `long_flow_beside_a_reflection_on_an_unknown_port_adds_no_direct_flood` shows it.
- **Cost:** One more pass over the surging rows during reflection on an unknown port. The smaller vector's rate has only the senders with votes. Light reflectors that the memory limit has dropped count as `udp`.
- **Test:** `reflection_and_direct_flood_of_one_prefix_each_have_their_own_rate` and `light_reflectors_on_an_unknown_port_are_no_direct_flood`.
