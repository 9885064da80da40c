# A restart soon after a change of the address space learned a running flood

- **Found by** an independent model that tested the clients.
- **Symptom:** a reload added an unrelated /24. A flood began 90 s later, and the gateway restarted 30 s after that. The 40 bots were never released again. A restart with an edited address space had the same effect.
- **Cause:** a restart opens the warm-up of a young feed again. The earlier address spaces, which spare the unchanged addresses, were only in memory.
- **Fix:** the gateway keeps its last five address spaces in `address-spaces-v1.json`.
- **Rejected:** a field in the scan window. That encoding is positional, so a rollback to 0.4.0 would lose the window.
- **Test:** `restart_with_another_address_space_learns_no_flood_of_the_unchanged_addresses`.
