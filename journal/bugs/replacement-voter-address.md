# A stopped group did not find a replacement voter at a new address

- **Found by** an independent model that checked the operators' tools.
- **Symptom:** the group stayed stopped until the surviving voters were restarted too.
- **Cause:** they read `[voters]` only at their start, and it takes precedence over the membership.
- **Fix:** a starting voter names its own entry of `[voters]` in its recovery query, and the recipients use that address.
- **Cost:** one more field in the query.
- **Test:** `sodalis-simulation/tests/voter_replacement.rs`.
