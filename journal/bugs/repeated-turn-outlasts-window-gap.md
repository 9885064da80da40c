# A repeated turn lacked a member's votes after its window gap had ended

- **Found by:** An independent model that checked the core under faults.
- **Symptom:** A gateway restarted, and an epoch near the end of its window gap had no published result. The result that repeated this turn lacked about 12 slow scanners, and named nobody.
- **Cause:** A mark lasted for one slow window before the epoch of the vote. A repeated vote rests on the window before its turn.
- **Fix:** The intake derives the oldest turn of each epoch from the ledger's outcomes. Faults, overflows and changed rules are marked if they lie in that turn's window.
- **Rejected:** Asking the detector for its turns. A full window discards them, so the public mark would show the member's traffic. A mark of two windows would name members for an hour longer after every restart.
- **Cost:** None.
- **Test:** `loss_is_marked_in_each_epoch_that_repeats_a_turn_of_its_window`.
