# The record of an ordinary long flow announced a past flood again

- **Found by:** An independent model that tested the clients.
- **Symptom:** A tunnel of 500 packets a second prolonged a flood of its /24 by 50 s. With an active timeout of 120 s, it caused a second page.
- **Cause:** A surge is the peak of every epoch to which a new record adds, and each surge renewed the alert.
- **Fix:** An alert is renewed only for a later epoch than its flood has had, for new records of senders with votes, or for late records that exceed the usual late ones by a quarter of the threshold.
- **Cost:** Smaller late parts of a flood that is already known no longer raise its rate.
- **Test:** `records_of_ordinary_long_flows_do_not_prolong_or_repeat_a_flood`.
