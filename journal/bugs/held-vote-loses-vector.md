# A new flood vote replaced the vectors of the held one

- **Found by:** An independent model that tested the detector.
- **Symptom:** In plain DNS amplification, routers export first and later fragments as two flows, at different times. Most reflectors were published without a vector, and over a third never got `dns`.
- **Cause:** A vote has the vectors of one epoch's records. The member held one vote for each prefix, so the vote with `fragment` replaced the one with `dns`.
- **Fix:** An earlier vote for a source or host stays until it expires, or until later ones have all its vectors. The sketch takes their union.
- **Rejected:** Adding the old attributes to the new vote. A vector would then never expire while another one goes on.
- **Cost:** A source whose vectors arrive in different epochs takes one held vote for each.
- **Test:** `vectors_that_arrive_in_different_epochs_are_all_held` in `sodalis-detect`.
