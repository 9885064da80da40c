# A flood after a stop continued an old one, and an unseen end had no mark

- **Found by** an independent model that tested the gateway.
- **Symptom:** a new flood of the same prefix and vector within 80 s of a start got no `own_flood_started`, and had the old start, peak and `shared`. A flood that ended during the stop was announced with a short period and no mark. A suspension had both effects too.
- **Cause:** floods were merged by their key alone, and the mark asked only whether records arrive now.
- **Fix:** after an interruption, records continue a flood only if their packets follow it by less than 80 s, as in a running gateway. Every flood whose hold has an interruption ends with `flows_stopped`.
- **Rejected:** sparing short stops the mark. With an active timeout of 60 s, a stop of one second can lose a minute of the flood.
- **Failed attempt:** the same rule for floods that release 0.4.0 has stored, whose `last_seen` is that of their start. An independent model saw an upgrade announce one again, so those always continue.
- **Cost:** a flood that outlasts a stop of over 80 s is announced twice, with a marked end in between.
- **Test:** `flood_accuracy::new_flood_after_a_stop_or_a_suspension_inherits_nothing` and `flood_that_ends_during_a_stop_or_a_suspension_is_marked` in the `gateway` tests.
