# A collector's pause raised a flood's peak

- **Found by:** An independent model that tested clients and connectors.
- **Symptom:** After a collector was paused for 16 or 26 s, a steady flood of 1,872 Mbit/s had a peak of 3,393.
- **Cause:** The kernel's timestamp selected a record's epoch, but its time within that epoch was that of the reading. A record that had waited was dated up to 10 s late, on top of the next one.
- **Fix:** The timestamp gives both. The records of each millisecond are counted before the next arrival is taken.
- **Cost:** A light feed is counted in smaller batches, at most one more for each millisecond.
- **Test:** `times_of_records_follow_their_arrival_and_not_their_reading`, which failed without the fix.
