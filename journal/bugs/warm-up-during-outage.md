# An exporter that started during another's outage caused a lasting alert

- **Found by:** Reading the [fix for doubled baselines](warm-up-doubles-baselines.md).
- **Symptom:** When the silent exporter returned, the sum of both exceeded the baseline, which follows an alert only slowly.
- **Cause:** The warm-up took the new exporter for a replacement of the silent one.
- **Fix:** Each baseline remembers for 30 minutes what that limit has withheld. It rises by up to that amount with the records of a feed that returns from an outage during which another feed began.
- **Rejected:** A warm-up for the returning feed. It would learn a running flood, and its public mark would show when a quiet feed has a record.
- **Limit:** An outage must exceed three of the feed's export intervals, because a new source port causes a shorter pause. A restart forgets the withheld amounts.
- **Test:** `exporter_that_starts_during_an_outage_of_another_causes_no_alert_at_its_return`. Two tests beside it guard against doubled baselines.
