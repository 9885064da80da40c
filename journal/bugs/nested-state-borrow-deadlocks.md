# A nested borrow of the replicated state deadlocked a node

**Fixed.** Release 0.4.0 has it too.

- **Found by** 300 runs of a privacy test under load, of which two never ended. Both stacks had `follow_other_nodes` waiting in `list_groups`, and `publish_state` waiting for the same lock.
- **Cause:** the task held a read borrow of the state's watch channel, and `list_groups` took a second one. A writer that arrived between the two blocked the second. That needs a runtime with several threads.
- **Fix:** `Replica::watch_state` returns a `StateReceiver`, which hands out reference-counted copies and never a borrow, so the mistake no longer compiles. The conditions of `wait_for_state` ran under a borrow too, and no longer do.
  A reading of the other long borrows of watch channels, in nodes, gateways and the ledger, found no nested one.
- **Cost:** none.
- **Test:** `writer_does_not_wait_for_a_running_condition`.
