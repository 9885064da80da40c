# A reload dropped the slow scanners of results that it could not read

- **Found by:** An independent model that tested the clients.
- **Symptom:** On a full disk and during a partition, a reload removed 97 of 240 entries, and the list was not stale.
- **Cause:** Results before the ordinary window were skipped after 2 s, without a mark or a retry.
- **Fix:** A rebuild waits for them while the previous listings stay in force. A start still skips them, but marks the list as stale and begins a rebuild.
- **Cost:** With slow scans, a result that no group retains makes the list stale for one window longer.
- **Test:** `hung_output::reload_keeps_the_slow_scanners_of_a_result_that_it_cannot_read` and `start_is_stale_without_an_old_result_and_adds_its_slow_scanners_later` in the `gateway` tests.
