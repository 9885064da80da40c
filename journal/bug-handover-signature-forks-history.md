# `sign --after` on a handover forked the history

**Open.** The code and Rust tests named below are those of 925e89f5, which CI failed and which are reverted. CI runs the script as an expected failure.

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** Groups a and b signed X, c withheld its signature, and b was lost. Group c proposed a handover that abandoned Y, and a signed it
  with `--after`. Both histories had all signatures.
- **Cause:** `--after` and `--rival` took the successor's signature as evidence that b had not signed X.
- **Fix:** They check signatures with the keys of the base version. A handover that abandons X needs neither option.
- **Cost, still open:** If honest a and c have signed X and Y, and have no signature of b with that number, they cannot replace b.
  Group a cannot distinguish this from the case in which b signed X and a faulty c can complete it, and the same holds for c and Y.
  A history has one version with that number, so any signing rule that lets either proceed also allows the fork.
- **Test:** `after_option_needs_the_signature_of_a_replaced_group_and_not_its_successor`, `handover_abandons_a_half_signed_proposal` and
  `reproductions/operator/handover-signature-forks-history.py`. Expected to fail: `operators_that_have_signed_different_proposals_replace_a_lost_group`.
