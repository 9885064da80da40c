# With over 1,000 floods, running ones ended and started again

- **Found by** an independent model that tested the clients on real processes.
- **Symptom:** 1,536 uninterrupted floods gave 2,070 starts and 723 ends in 80 s.
- **Cause:** the events followed the evidence's list of the 1,000 heaviest, whose order changes with the noise.
- **Fix:** the evidence also has the others, which only the table of floods reads.
- **Test:** `flood_accuracy::each_of_over_1000_floods_starts_and_ends_once` in the `gateway` tests.
