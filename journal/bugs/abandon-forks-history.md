# `sign --abandon` let the last signer fork the history

- **Found by:** A review of the protocol, and an independent model that checked administration.
- **Symptom:** Two groups stored different versions 2, every epoch failed, and nothing named the cause.
- **Cause:** Two proposals with one number could both be completed, and polls compared only numbers.
- **Fix:** No operator signs two proposals with one number. `propose --abandon` keeps the first in the chain without signatures, and the second
  takes the next number and cancels it. A completed first one is then a prefix of the history, like any pending version. An abandoned version is
  no base, and an abandoned handover adds no key.
- **Rival proposals:** An operator's record of a number never changes, and it signs no other proposal with that number. It signs one that abandons another version
  only with `--after`: both other groups' signatures on proposals without its recorded one. If both honest operators have the same record, neither can be the first to do so;
  if not, nobody completes the recorded one. A record that moved would let two honest operators each sign the other's proposal.
- **Three different proposals:** At first `--after` took only signatures on the new proposal, so nobody could sign second. `--rival` adds those on a third one.
- **Diagnosis:** A poll carries the version's hash. A fork, which signatures from 0.2.0 still allow, is in `status`, and fails `/healthz` until the
  ledger has a result under the process's own side. Otherwise one group could keep all others unhealthy.
- **Cost:** Format 2 of `consortium.toml` once it has an abandoned version, and `sign --abandon` is gone.
- **Test:** `last_signer_cannot_fork_the_history_with_an_abandoned_proposal` and `operator_that_has_signed_a_rival_of_the_abandoned_proposal_signs_last`
  in `crates/sodalis/tests/cluster/deployment/commands.rs`, `crates/sodalis-ledger/src/versions/fork_tests.rs`, and `reproductions/operator/abandon-forks-history.py`.
  For `--rival`: `operators_that_have_signed_three_different_proposals_replace_them` and `operator_does_not_leave_a_proposal_that_a_faulty_one_can_complete`.
