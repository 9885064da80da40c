# One hung output kept the routes of all later ones

- **Found by:** An independent model that tested the clients.
- **Symptom:** After a crash, BIRD kept its routes for as long as the disk or the command of an earlier output hung.
- **Cause:** The withdrawal handled one output after the other, with blocking writes.
- **Fix:** The outputs are withdrawn concurrently. A write counts as failed after 30 s, and the command does not wait for its thread.
- **Cost:** A write that takes over 30 s is not followed by its command.
- **Test:** `transitions::withdrawal_of_an_output_waits_for_no_other` in the `gateway` tests.
