# A group never started while another group named its learners as voters

- **Found by** an independent model that reviewed the fix for [former voters](former-voters-found-second-group.md), which caused it.
- **Symptom:** group c was down while a replaced its voters. After a restart of all six nodes of a, that group had no leader until two learners stopped. A faulty group could have caused the same.
- **Cause:** each survey included only one of the nodes that the other groups named, and the lookup then found another that it lacked.
- **Fix:** every later survey includes all of them.
- **Test:** `voters_start_although_other_groups_name_their_learners_as_voters`.
