# A newer vote erased the attributes of a repeated one

- **Found by:** An independent model that tested the core.
- **Symptom:** With `vote_lifetime_seconds`, a scanner that also took part in a flood lost its role, kind and service, and was only monitored.
- **Cause:** Each prefix had one set of attributes, that of its newest epoch, as with [held flood votes](held-vote-loses-vector.md).
- **Fix:** The kinds, vectors and services of an earlier vote are repeated until it expires, or until later votes have them all. Measures remain those of the newest vote.
- **Cost:** Such earlier votes count towards the table's limit.
- **Test:** `later_vote_erases_no_attribute_within_the_vote_lifetime` in `sodalis-detect`.
