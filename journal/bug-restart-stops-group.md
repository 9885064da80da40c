# A group of three stops if one voter restarts while another is down

**Open, and not fixable while an old disk is tolerated.**

- **Found by** the [design of the recovery](consensus.md), and reproduced by an independent model that checked clients' histories.
- **Symptom:** epochs fail although two of three voters run.
- **Cause:** the restarted voter waits for a majority without it, or for every voter.
- **Why it must:** a3 leads and commits a seal with a2, while a1 is cut off. Then a3 stops, and a2 restarts from a copy of its disk from before the seal. a1 and a2 now see
  exactly what they would see had nothing been committed. If they continued, the group would sign a second seal. A mark of a clean shutdown does not help, because a copy has it too.
  Five voters tolerate a restart while one is down.
- **Test:** `voter_that_restarts_while_another_is_down_fails_no_epoch` in `sodalis-simulation/tests/readiness.rs`, expected to fail.
