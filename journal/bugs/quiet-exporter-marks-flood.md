# Another exporter's silence marked the end of a flood

- **Found by** an independent model that tested the clients on real processes.
- **Symptom:** one sampled SYN of a backup router in the last epoch gave `flows_stopped`. So did a hold that the detector ended early.
- **Cause:** every exporter with any observation counted as a carrier, and an end was assumed to follow a whole hold.
- **Fix:** the silent exporters must together have had a tenth of the flood's rate or of the threshold, and the hold must have been whole.
- **Failed attempt:** the packets of only the last epoch with records. An independent model stopped the exporter early in that epoch, and the mark was missing. The epoch before counts too (`exporter_that_stops_just_after_the_start_of_an_epoch_marks_its_flood`).
- **Cost:** one sum over the observations of each batch. A busy exporter that stops still marks a flood that it has not carried.
- **Test:** `flood_accuracy::silence_of_an_exporter_with_little_traffic_marks_no_flood` in the `gateway` tests.
