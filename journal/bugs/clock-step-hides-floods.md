# A step of a router's clock hid every flood

- **Found by:** An independent model that tested flow inputs.
- **Symptom:** After a router's clock was corrected by 300 s, no flood got a vote or an alert, and nothing warned.
- **Cause:** IPFIX records with uptimes are dated by the boot time, which keeps the old clock. Every record seemed 300 s old. The detector ignores packets older than 160 s, and did not count them.
- **Fix:** If the youngest of an exporter's records in the last 65 to 130 s is over 90 s old, the collector moves all its records forward by that age, and warns. A constant shift keeps their rates. A step in the headers starts the measurement anew. The detector counts the records that are still too old, in a warning.
- **Cost:** One lookup for each datagram, and one pass over its records.
- **Test:** `step_of_the_exporters_clock_makes_no_record_old` in `sodalis-flow`, and `record_that_is_too_old_for_a_flood_is_counted_in_a_warning` in `sodalis-detect`.
