# Retransmissions used up a slow scanner's 17 targets

- **Found by:** An independent model that tested the detector.
- **Symptom:** Hosts that tried a new address every 5 minutes with an ordinary `connect()` got no vote, because they were judged by 4 targets.
- **Cause:** The limit counted one entry for each target and epoch, and Linux retransmits a SYN in four later epochs.
- **Fix:** Up to 68 entries of a host that repeat a target of the last 90 s count separately. Segments are also sorted by host, so that those targets are found by a binary search.
- **Rejected:** Dropping the repeats. They show that a probe was no single packet, which spares clients.
- **Cost:** A host that keeps repeating its targets takes up to 87 entries instead of 19. The saved format is unchanged.
- **Test:** `retransmissions_in_later_epochs_take_no_target_from_a_scanner` in `sodalis-detect`.
