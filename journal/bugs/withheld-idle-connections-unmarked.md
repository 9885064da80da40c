# Idle connections were withheld without a mark

- **Found by:** An independent model that reviewed the [handling of lost records](lost-records-of-ssh-sessions.md), by reading. It was shown only in a test of the detector.
- **Symptom:** Brute force without FIN or RST lost its vote 90 s after a sequence gap, in an epoch that was not incomplete.
- **Cause:** Only connections that had ended were reported as withheld.
- **Fix:** An idle connection is reported once, in the epoch in which it would have counted.
- **Cost:** Such epochs are incomplete.
- **Test:** `idle_connections_across_a_loss_are_withheld_in_the_epoch_of_their_vote`.
