# A reload of `unused_space` made a flood's end say that its records had stopped

- **Found by** an independent model that tested the gateway.
- **Symptom:** `own_flood_ended` had `flows_stopped`, although the exporter had never paused.
- **Cause:** a feed's ID includes the hash of the address space, so the old ID had no further record.
- **Fix:** the table of floods knows the hashes of the last 16 spaces, and looks for the exporter's ID under each.
- **Test:** `flood_accuracy::reload_of_the_address_space_marks_only_the_flood_of_a_stopped_exporter` in the `gateway` tests.
