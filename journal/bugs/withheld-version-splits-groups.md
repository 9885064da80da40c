# A group that withheld a version and a signature split the other two

- **Found by:** A review of the protocol. It was never shown on real processes.
- **Symptom:** One honest group has a result under the old version, the other has the new version for that epoch, and each refuses what the other has.
- **Cause:** A node took a started version if no *stored* entry contradicted it, although its group had committed a result. The leader then put the
  version into the roster, which never drops one.
- **Fix:** A node takes no version from one other group while its own evaluates or has committed an epoch under the old one. If both happen at once,
  the log orders them: the roster waits, and later epochs are aborted, until that epoch fails or has its result. A result makes every process withdraw the
  version, now also a gateway, and a node whose group alone has the entry.
- **Rejected:** Refusing such a version from two groups too. A group that has committed an epoch which the second aborts could then miss the third's handover.
- **Also:** A node judges whether a file is late by its ledger too, so a slow clock admits none.
- **Cost:** A gateway whose ledger is past `max_seal_deadline_ms` makes one more call a second.
- **Test:** `roster_takes_no_version_while_the_group_has_committed_a_result_without_it` in `sodalis-protocol`, and
  `crates/sodalis-ledger/src/versions/fork_tests.rs`. No test runs a whole cluster with such a group.
