# Missed floods and listings were dated at the catch-up

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** after a stop of 2 minutes, the timeline showed all that had happened in it at the time of the start.
- **Cause:** an event had only the time at which it was recorded.
- **Fix:** an event that is recorded over 10 s late has `occurred`, which the timeline and the chat sentences use.
- **Rejected:** an earlier `time`. A consumer that polls with `since` would miss such an event.
- **Cost:** none.
- **Test:** `missed_changes_state_when_they_occurred` in `crates/sodalis/tests/gateway/missed_changes.rs`, and `changes_during_a_stop_have_their_own_times` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
