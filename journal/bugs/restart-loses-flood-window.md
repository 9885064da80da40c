# A restart's window gap ended before its lost flood votes (partly open)

- **Found by:** A reading of the saved state.
- **Symptom:** With a `scan_window_seconds` below twice `flood_window_seconds`, a restarted member lacked flood votes and had no mark.
- **Cause:** The gap lasted for the scan window, but a restart loses the samples and the held votes of the flood window.
- **Fix:** A gateway that has had records before its start has a window gap until no flood vote can depend on that time. The mark does not depend on whether there was a flood. A warm-up already shows that a member has records.
- **Rejected:** Saving the flood window. It holds millions of rows, and the records of the downtime would still be missing.
- **Open:** A collector's fault is still marked only for the scan window. The same rule would fix that. It was left out because the fault reproductions set a scan window of a few seconds with the default flood window, and wait at most 60 s for the mark to end. [An attempt](../open-scan-bugs.md#a-collectors-fault-is-marked-only-for-the-scan-window) confirmed that. The defaults are not affected.
- **Test:** `restart_is_a_window_gap_for_the_flood_window_although_the_scan_window_is_shorter`, and the expected failure `window_gap_lasts_as_long_as_the_flood_window`.
