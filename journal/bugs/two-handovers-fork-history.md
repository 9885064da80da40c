# Handovers of two different groups can fork the history

- **Found by:** A review of the signing rules.
- **Symptom:** A faulty group a has c sign a handover of b, and b one of c, with the same number. Both get all signatures.
- **Cause:** The two sets of signers have only a in common.
- **Not fixable in `sign`:** Group c sees the same as if b were really lost, and must then be able to sign. An operator has to confirm the loss itself.
- **Resolved in 0.4.0:** [Only the ledger creates a version now](../versions-in-the-ledger.md), which replaces the above. The test is `groups_that_each_sign_the_handover_of_the_other_do_not_fork_the_history`, with four groups. Among three, the handover of a lost group needs a checkpoint.
