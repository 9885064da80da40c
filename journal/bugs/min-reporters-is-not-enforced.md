# Nothing enforced a threshold that suits the number of members

- **Found by:** The project's own [model of false listings](../min-reporters.md).
- **Symptom:** With `min_reporters = 3`, the model lists 3% of stray hosts at 400 members, and 38% at 1,000. A consortium could grow to that size with only a printed recommendation.
- **Cause:** No check compared the threshold with the number of members.
- **Fix:** `consortium propose` refuses a threshold below the recommendation for version 1, and for a version that adds to the number of members or lowers the threshold. `--ignore-min-reporters` overrides that.
  Other changes pass, so a revocation never waits for an agreement on the threshold. Signing and verifying are unchanged, so stored histories and overridden proposals stay valid.
- **Cost:** A script that admits members beyond 200 must raise the threshold, or pass the option.
- **Still open:** A consortium that already has too low a threshold keeps it until its operators change it.
- **Test:** `new_proposal_cannot_worsen_a_min_reporters_that_is_too_low`.
