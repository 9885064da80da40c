# `sign --abandon` let the last signer fork the history

- **Found by:** A review of the protocol, and an independent model that checked administration.
- **Symptom:** Two groups stored different versions 2, every epoch failed, and nothing named the cause.
- **Cause:** Two proposals with one number could both be completed, and polls compared only numbers.
- **Fix:** No operator signs two proposals with one number. `propose --abandon` keeps the first in the chain without signatures, and the second
  takes the next number and cancels it. A completed first one is then a prefix of the history, like any pending version. An abandoned version is
  no base, and an abandoned handover adds no key.
- **Rival proposals:** An operator that signed another proposal than the abandoned one signs last, with `--after`. One of the two others is honest,
  and has not signed that rival. Its number must be lower than the new one: otherwise two honest operators could each move to the other's proposal.
- **Diagnosis:** A poll carries the version's hash. A fork, which signatures from 0.2.0 still allow, is in `status`, and fails `/healthz` until the
  ledger has a result under the process's own side. Otherwise one group could keep all others unhealthy.
- **Cost:** Format 2 of `consortium.toml` once it has an abandoned version, and `sign --abandon` is gone. If each operator signs a different
  proposal, none can sign first; one must destroy its signature, if nobody has it, and delete its record in `keys/signed-v1/`.
- **Test:** `last_signer_cannot_fork_the_history_with_an_abandoned_proposal` and `operator_that_has_signed_a_rival_of_the_abandoned_proposal_signs_last`
  in `crates/sodalis/tests/cluster/deployment/commands.rs`, `crates/sodalis-ledger/src/versions/fork_tests.rs`, and `reproductions/operator/abandon-forks-history.py`.
  `operators_that_have_signed_three_different_proposals_replace_them` is expected to fail.
