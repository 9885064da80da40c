# A paused gateway did not repeat its votes for slow scanners

- **Found by** an independent model that read the code. Its script, which pauses a gateway with separate collectors for 16 s, did not show the fault on real processes. The detector's own test did.
- **Symptom:** after a pause over a withheld epoch, the detector did not repeat that turn's votes, and nothing marked the loss.
- **Cause:** a turn was collected only at its own close, and an outcome applied only to turns that existed. After a pause, the outcome comes first, or the epoch is never closed.
- **Fix:** an outcome waits for its turn, and a close first collects the turns of skipped epochs that have no published result.
- **Cost:** that close searches the log once for each such epoch.
- **Test:** `member_that_is_paused_over_its_turn_repeats_it_like_the_others`.
