# The election timeout grew with the members only at a node's start

**Fixed.** Release 0.4.0 has it too.

- **Found by** a model's review of the code.
- **Symptom:** after a consortium had grown by hundreds of members, stalls that it should tolerate at that size caused elections, until its nodes restarted.
- **Cause:** the Raft library fixes its timeouts at the start.
- **Fix:** [Raft's clock](overload-outlasts-its-cause.md) runs slower by the part of the allowance that the node did not start with.
- **Cost:** the views of the agreement use that clock, so they are up to three times as long until the node restarts. A consortium that shrinks keeps the longer timeout until then.
- **Test:** `election_timeout_grows_with_the_members_without_a_restart` in `sodalis-simulation/tests/overload.rs`.
