# A slow or hung output made a stop lose the scan window

- **Found by** a review of the exit, and for the hang the model that fixed it.
- **Symptom:** a stop first renewed nftables for up to 30 s, and waited without a limit for an output whose disk hangs. The supervisor's kill then lost the window, and turned a restart into a withdrawal of all routes.
- **Cause:** the steps of an exit ran one after another, and dropping the views waits for their blocking jobs.
- **Fix:** the state is saved while the outputs are updated, and an exit waits at most 10 s for the blocking jobs of the views, and 10 s for the others.
- **Test:** `reloads::stop_saves_the_scan_window_without_waiting_for_an_output` in the `cluster` tests.
