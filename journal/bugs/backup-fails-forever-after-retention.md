# An interrupted backup made all later ones fail

Found by an independent model that checked backups.

**Symptom.** `no progress for 60s`, in every later backup into that directory, and no events.

**Cause.** An entry whose body every group had deleted stayed missing for good, and the events were saved only after the
results.

**Fix.** Such a body [expires](pruning-during-download.md), and the backup names it. The four parts of a backup no
longer depend on each other.

**Cost.** None.

**Test.** `interrupted_download_names_the_expired_results_and_gets_the_rest` in
`crates/sodalis-simulation/tests/ledger/refill.rs`.
