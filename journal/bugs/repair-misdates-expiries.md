# Expiries were dated too early after the repair of a store (open)

- **Found by:** An independent model that checked its record of real processes under faults.
- **Symptom:** After a corrupt store and a further fault of that gateway, `source_expired` events had an `occurred` of 16 to 45 s before the expiry.
- **Probable cause:** The repair rebuilds the announced entries from the events, and an extension has no event. A unit test shows that; the two runs were not traced.
- **Not tried:** Deriving the expiries again from the results before the last event, or keeping their rows if those are intact.
- **Test:** `rebuilt_event_log_has_the_expiries_of_extended_entries` in `sodalis-history` is expected to fail.
