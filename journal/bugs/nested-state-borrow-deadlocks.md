# A nested borrow of the replicated state deadlocked a node

**Fixed.** Release 0.4.0 has it too.

- **Found by** 300 runs of a privacy test under load, of which two never ended. Both stacks had `follow_other_nodes` waiting in `list_groups`, and `publish_state` waiting for the same lock.
- **Cause:** the task held a read borrow of the state's watch channel, and `list_groups` took a second one. A writer that arrived between the two blocked the second. That needs a runtime with several threads.
- **Fix:** the task takes a reference-counted copy of the state, and holds no borrow.
- **Cost:** none.
- **Not done:** it has no test of its own, the 300 runs were not repeated, and the closures of `wait_for_state`, which also run under a borrow, were not searched for the same mistake.
