# An exporter that started during another's short pause caused a lasting alert

- **Found by:** The limits of the [fix for longer outages](warm-up-during-outage.md).
- **Symptom:** One exporter paused for 20 s, and a new one started meanwhile. Their sum raised an alert that was still there 80 s after the pause.
- **Cause:** A pause of up to three export intervals was no outage, because a change of the source port causes one too, with the same traffic in another feed.
- **Fix:** The two cases differ afterwards: that other feed ends with the pause, and a further exporter goes on. So an unusual pause counts as an outage once a feed that began during it has a record in an epoch after its end.
- **Cost:** The baseline rises two epochs after the return, or after the new exporter's next export, so a short alert is still possible.
- **Open:** A restart forgets the pauses and the withheld amounts. `exporter_that_starts_during_an_outage_across_a_restart_causes_no_lasting_alert` is expected to fail.
- **Test:** `exporter_that_starts_during_a_short_pause_of_another_causes_no_lasting_alert`. `exporter_that_returns_from_another_feed_does_not_add_its_traffic_twice` guards the other side.
