# A suspended machine counted later records in the closed epoch

- **Found by** an independent model that tested the core.
- **Symptom:** a gateway was suspended for 2 s across a close. Probes from 1.85 s after the close voted in the closed epoch without a mark, so a source of two members was listed.
- **Cause:** between two responses, the monotonic clock continues the time, and it stops in a suspension. The poll at the close corrected the time only after the decision to submit.
- **Fix:**
  - `ClockSample` keeps both local clocks' times of its request, and widens its upper bound by what the wall clock has gained since. A gain of over 100 ms makes the time
    uncertain until a later request is answered, so each listener records `clock_uncertain` before it counts or confirms anything.
  - A gateway gives no collector such a time. Its separate collectors continue their own.
  - A gateway abstains from every epoch that a step of over 1 s skips, and before each slot checks for such a step again.
- **Rejected:** `CLOCK_BOOTTIME` misses a paused virtual machine. Following the wall clock at once would also follow a wrong step.
- **Cost:** a forward step of a listener's wall clock now makes the member partial, in two epochs if it follows the last poll before a close. The checker reported the second
  once in 193 epochs, and now excuses it. A gateway that is suspended for over 1 s during its upload can abstain although its report is right.
- **Open:** if the wall clock stops too, nothing local shows the pause. Abstaining after a correction of under 1 s would let one faulty group cause abstentions, and awaiting the poll would delay
  every upload. `gateway_whose_clocks_both_stop_briefly_before_a_close_is_marked` shows it.
- **Tests:** `time_is_stale_until_two_groups_tell_a_suspension_from_a_step_of_the_wall_clock`, `time_is_uncertain_from_a_suspension_until_a_later_request_is_answered`,
  `collector_keeps_its_time_while_that_of_a_suspended_gateway_is_stale`, `step_that_the_poll_at_the_close_shows_prevents_every_upload_that_it_affects`,
  and `reproductions/core/suspended-gateway-moves-votes.py` and `suspended-members-move-votes.py`.
