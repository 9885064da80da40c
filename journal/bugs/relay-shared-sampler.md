# Routers behind a relay shared a sampler ID

- **Found by:** An independent model that checked flow formats.
- **Symptom:** One router's records counted at another's interval.
- **Cause:** The table of samplers across domains did not know which ports send flows.
- **Fix:** Flow templates mark their port in that table too, also in a restored one.
- **Cost:** None.
- **Test:** `options_lifetime::routers_behind_one_relay_share_no_sampler` in `sodalis-flow`.
