# A template was not told of lost events

- **Found by** an independent model that tested the clients and connectors.
- **Symptom:** after a loss of the store with no selected event, the receiver never got `compacted`, and kept its expired entries.
- **Cause:** a template was not rendered without events, which counted as a delivery.
- **Fix:** a template that uses `compacted` is rendered for a gap even without events. If it fails on the empty list, the webhook reports that as its error.
- **Cost:** none.
- **Test:** `template_that_uses_compacted_is_told_of_a_loss_without_later_events` in `crates/sodalis/tests/gateway/receivers.rs`.
- **Regression,** found by an independent model that tested the fix: the notice had an empty `text`, and a receiver that refused it got no later event. It now has a sentence; see `notice_of_lost_events_has_a_text`.
