# A gateway that started without the groups did not detect its own floods

- **Found by:** The manual's known issues.
- **Symptom:** A gateway that restarted while a flood cut it off from the groups raised no alert.
- **Cause:** Listeners and closes waited for the groups' time, because [a wrong wall clock](start-clock-ahead-abstains-later.md) would label the counts with other epochs.
- **Fix:** After 5 s, the intake counts and closes by the wall clock, which it gives the collectors as an uncertain time. It publishes only the evidence: no report reaches a submission or the member's list of its sources, and no window is saved. If the groups' time then differs by over 1 s, a new detector restores the saved window, as in an ordinary start.
- **Rejected:** Keeping the detector in every case. A clock that is an hour wrong would expire the windows and start a warm-up, which learns a running flood.
- **Cost:** The epoch in which the groups answer is partial, now also for a member with only separate collectors. Events still wait for the groups, because [an earlier one would hide an old disk](old-disk-reuses-event-ids.md). A flood's times are those of the wall clock.
- **Test:** `crates/sodalis-collector/tests/collection/unconfirmed_time.rs`.
