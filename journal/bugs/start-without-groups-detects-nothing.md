# A gateway that started without the groups did not detect its own floods

- **Found by:** The manual's known issues.
- **Symptom:** A gateway that restarted while a flood cut it off from the groups raised no alert.
- **Cause:** Listeners and closes waited for the groups' time, because [a wrong wall clock](start-clock-ahead-abstains-later.md) would label the counts with other epochs.
- **Fix:** After 5 s, the intake counts and closes by the wall clock, which it gives the collectors as an uncertain time. It publishes only the evidence: no report reaches a submission or the member's list of its sources, and no window is saved. If the groups' time then differs by over 1 s, a new detector restores the saved window, as in an ordinary start.
- **Rejected:** Keeping the detector in every case. A clock that is an hour wrong would expire the windows and start a warm-up, which learns a running flood.
- **Cost:** The epoch in which the groups answer is partial, now also for a member with only separate collectors. Events still wait for the groups, because [an earlier one would hide an old disk](old-disk-reuses-event-ids.md).
- **Test:** `crates/sodalis-collector/tests/collection/unconfirmed_time.rs`.

## A wrong clock ended running floods

- **Found by:** An independent model that tested this fix.
- **Symptom:** With the clock 600 s ahead, the events ended a running flood, announced two that were dated in the future, ended those, and then said nothing while both ran.
- **Cause:** The detector started again, but the gateway's table of own floods kept the epochs of the wrong clock.
- **Fix:** The first synchronization moves that table by the clock's error, before any of it is stored.
- **Failed attempt:** Emptying the table with the detector. That resolves the alert in Alertmanager until the flood is found again, and loses the floods that have ended.
- **Cost:** The times of those floods can be up to an epoch early.
- **Test:** `flood_continues_at_its_right_time_after_the_clock_is_corrected`.
