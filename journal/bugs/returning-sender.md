# A sender that resumed after a pause was listed for 90 minutes

- **Found by** an independent model that checked the answers.
- **Symptom:** a server of 40,000 packets a second paused for 30 minutes, and was then published as a flood. A rerouted one was too.
- **Cause:** its usual rate and the baseline decayed in the pause, and its own traffic then kept them from rising.
- **Fix:** a usual rate falls with a time constant of two days. A baseline keeps a ceiling, up to which it follows traffic that is not from new heavy senders. A sender is rerouted if its usual regions lack half of what the new ones get.
- **Cost:** a source that was once ordinary is excused for longer, in the regions that it sent to. Light senders that return still show in `activity.floods` for a few minutes.
- **Test:** `senders_that_resume_their_rate_are_no_flood`, `baseline_recovers_after_a_gap_in_light_traffic` and `rerouted_senders_are_no_flood` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
