# The events of missed epochs announced `block` for a reflector

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** also, a blocked source's change to `rate_limit` had no event.
- **Cause:** each missed epoch was turned into a list on its own, although an action depends on all unexpired epochs.
- **Fix:** the missed epochs and the window before them pass through the same listings as the live list.
- **Cost:** after a stop, the gateway decodes the sources of one more window before its events are current.
- **Test:** `events_of_missed_epochs_have_the_action_of_all_unexpired_results`.
