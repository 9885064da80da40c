# Routes stayed if a stop cancelled a restart

- **Found by** a review of the systemd unit.
- **Symptom:** the gateway had ended with status 75, and no process followed.
- **Cause:** systemd sends no second signal when a stop replaces the job of a restart.
- **Fix:** after status 75, `ExecStopPost` asks `systemctl list-jobs` whether the unit's job is a stop. Without an answer it keeps the routes, as before.
- **Cost:** it needs the system bus, and misses a stop in the milliseconds between that query and the end of the command.
- **Test:** `transitions::unit_withdraws_the_routes_if_a_stop_has_cancelled_the_restart` in the `gateway` tests, with a script in place of `systemctl`. No running systemd has executed it.
