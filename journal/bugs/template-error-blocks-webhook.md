# A template that failed on one event blocked all later ones

- **Found by** a review of the receivers.
- **Symptom:** a template that rendered no JSON for one value was retried for ever, so no later page arrived.
- **Cause:** a failure to render was treated like an outage of the receiver.
- **Fix:** the events on which the template fails are skipped, logged, and shown as the webhook's error until a reload. If the others fail only together, the request shrinks.
- **Cost:** that receiver never gets the skipped event.
- **Test:** `event_on_which_the_template_fails_is_reported_and_holds_up_no_other` in `crates/sodalis/tests/gateway/receivers.rs`.
