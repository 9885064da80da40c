# A typo in the configuration kept blackhole routes for good

- **Found by** an independent model that tested the outputs.
- **Symptom:** after a mistyped key in `[blocklist]` and a restart, no gateway ran, `--withdraw` refused the file, and BIRD kept every route.
- **Cause:** `--withdraw` parsed the whole table strictly, and the old process left the outputs to it.
- **Fix:** a process that ends empties its own outputs if the file is invalid, and those that the file no longer has, in any format. `--withdraw` leaves out the keys with syntax errors, empties each output that it can still read, and then reports any error that may hide one.
- **Rejected:** the TOML library's own recovery drops the rest of the document after a missing `=`. Leaving out single lines ran `birdc configure` without its socket, as a model that reviewed the fix showed. A record of the outputs in the data directory would let the gateway's user choose a command that root runs.
- **Cost:** after a crash, a typo in the `format`, `path` or `command` of an output still keeps its routes; the command then fails with the cause.
- **Test:** `withdrawal_survives_a_typo_anywhere_and_reports_one_that_may_hide_an_output`, and `exit_empties_the_outputs_that_no_other_process_will_know`.
