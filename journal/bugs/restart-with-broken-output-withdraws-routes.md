# A restart that removed a broken output withdrew all routes

- **Found by:** An independent model that tested the clients.
- **Symptom:** The gateway ended with status 0 instead of 75, so the unit emptied the outputs that were kept.
- **Cause:** Every error at the exit turned a restart into a stop.
- **Fix:** Only an invalid file does. A removed output gets three attempts within 30 s, and its failure is logged.
- **Cost:** If a removed output fails all attempts, its consumer may keep the entries.
- **Test:** `transitions::removed_output_that_fails_does_not_turn_a_restart_into_a_stop` in the `gateway` tests.
