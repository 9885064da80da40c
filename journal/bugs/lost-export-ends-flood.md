# One lost export ended a running flood

- **Found by** an independent model that tested the clients on real processes.
- **Symptom:** with an active timeout of 60 s, a collector's restart of 2 s gave an unmarked end, a resolved page and a second start. So did a gateway's restart with running totals, whose first record has no rate.
- **Cause:** the hold covered one export interval, and ignored partial epochs.
- **Fix:** the intake names the last epoch that was skipped, or in which a collector began to lose records. A flood whose hold has such an epoch is held for one more of its own exports, and ends with the mark. The store keeps that length for the next process.
- **Rejected:** a whole further window for every flood. It delays the resolution of pages for routers with short timeouts, for no gain. Marking every partial epoch would mark all floods while one collector is down.
- **Failed attempt:** only losses after the epoch of the last records. An independent model restarted the collector in that epoch.
- **Later:** [two missed exports](restart-hides-two-exports.md) needed a longer hold.
- **Cost:** such an end is up to 50 s later.
- **Test:** `flood_accuracy::flood_outlasts_one_missed_export_and_only_then_ends_with_the_mark` in the `gateway` tests.
