# `--withdraw` failed for an output that was removed with its directory

- **Found by** an independent model that tested the gateway.
- **Symptom:** it exited with 1 at every run, because the record of the outputs stayed.
- **Cause:** a recorded output was treated like a configured one.
- **Fix:** for an output that the file no longer has, and whose directory is gone, it only runs the command, and logs a failure.
- **Test:** `transitions::withdrawal_fails_for_a_missing_directory_only_if_the_file_still_has_that_output` in the `gateway` tests.
