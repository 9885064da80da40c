# `sign --after` beside a handover forked the history

- **Found by:** An independent model that tested the operator's tools. A review of the first fix found the other two cases.
- **Symptom:** Group a signed X, and then with `--after` a proposal that abandoned Y. A faulty group c completed X as well. This took one of:
  - The new proposal replaced b, which had signed X.
  - X replaced b, and so did not need b.
  - The new proposal's `--base-version` preceded a handover of b, whose successor had signed X.
- **Cause:** `--after` and `--rival` took a signature of one holder of b's letter as evidence that another had not signed X.
- **Failed attempt:** Checking with the keys of the new proposal's base fixed only the first case.
- **Fix:** They check signatures with the keys that X needs, and read X from its copy in the key directory. A handover that abandons X needs neither option.
- **Cost:** Release 0.2.0 kept no copy, so its operator must supply X. If honest a and c have signed X and Y, which both need b, and have no signature of b with that number, they cannot replace b.
  Group a cannot distinguish this from the case in which b signed X and a faulty c can complete it, and the same holds for c and Y.
  A history has one version with that number, so any signing rule that lets either proceed also allows the fork.
- **Resolved in 0.4.0:** [Only the ledger creates a version now](../versions-in-the-ledger.md), which replaces the above. The test is `checkpoint_gives_a_lost_group_of_three_a_successor`.
