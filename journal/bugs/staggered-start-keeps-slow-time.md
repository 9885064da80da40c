# After a staggered start, one group's slow clocks failed every epoch

- **Found by** an independent model that checked the core.
- **Symptom:** group a was 40 s behind, and group c started 5 s late. Every epoch failed, without end.
- **Cause:** group b limited its time to that of a, and kept it as its reference. The right time was then a step that a disputed.
- **Fix:** a time that a single other group has limited is no first reference.
- **Rejected:** letting the gateways confirm any step at once, because they may share the bad time server.
- **Cost:** none.
- **Test:** `group_that_starts_first_with_clocks_behind_keeps_no_other_at_its_time`, and `reproductions/core/staggered-start-keeps-slow-time.py`.
