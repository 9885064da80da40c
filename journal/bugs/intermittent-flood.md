# The sources of an intermittent flood became usual

- **Found by** an independent model that checked the fix for [bursty exporters](periodic-sender.md), which caused it.
- **Symptom:** a SYN flood that ran in every other minute was no longer listed after a few rounds. After pulses of 10 s, a sustained flood at their rate was never listed.
- **Cause:** the first two epochs after a pause were averaged as a recurring burst, however long the earlier flood had lasted. Averaged epochs are ordinary, so they raised their senders' usual rate to the peak.
- **Fix:** traffic of over 3 consecutive epochs is no burst. A usual rate that bursts have raised falls to their mean once the sender sustains it for 4 epochs.
- **Set aside:** a limit of 2 epochs, because the flushes of three exporters can follow each other.
- **Cost:** a sender that switches between idle and over 3 busy epochs is judged by its busy rate, as in 0.2.0. **Still open:** [short pulses](pulsed-flood.md) count at their mean rate behind a flushing exporter, and a restart forgets that a usual rate came from bursts.
- **Test:** `flood_that_pauses_repeatedly_is_listed_in_each_of_its_epochs` and `pulses_excuse_no_sustained_flood_at_their_peak_rate` in `sodalis-detect/tests/detection/missed_floods.rs`.
