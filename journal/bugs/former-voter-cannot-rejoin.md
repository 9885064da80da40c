# A removed voter could not join at a new address

- **Found by** an independent model that checked the core. The node never caught up.
- **Cause:** Running nodes preferred the address that `[voters]` had at their start.
- **Fix:** An address from a later membership change replaces it.
- **Test:** `former_voter_joins_again_at_a_new_address`.
