# A later epoch was named as the first failed one

- **Found by** an independent model that used the dashboard in a real browser.
- **Symptom:** "every epoch has failed since" named an epoch from the middle or the end of an outage.
- **Cause:** the health monitor read only the newest entry, but failed epochs arrive in batches, and can precede the start. The same held for withheld epochs.
- **Fix:** it reads back to the last entry that it has seen, or to the last published one. Only epochs after the start count towards a critical problem, as before.
- **Changed test:** `failing_epochs_and_a_stall_are_critical_and_name_the_missing_group` expected the second failed epoch, and now expects the first.
- **Cost:** a start during an outage reads its entries once.
- **Test:** `first_failed_epoch_is_named_if_several_entries_arrive_at_once` in the simulation, and `first_of_many_failed_epochs_is_named` in `crates/sodalis/tests/gateway/dashboard.rs`, in Chromium.
