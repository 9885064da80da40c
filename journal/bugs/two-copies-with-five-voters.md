# Five voters tolerated two losses, but their shares only one

- **Found by** an independent model that checked the core.
- **Symptom:** two of five voters in each of two groups were killed after the receipts, and the epoch lost acknowledged shares.
- **Cause:** shares and results had two durable copies, whatever the number of voters.
- **Fix:** they have one more copy than the group tolerates lost voters.
- **Cost:** with five voters, a third copy of each result before the vote, and of the shares in a stalled epoch.
- **Test:** `acknowledged_shares_survive_two_of_five_voters_of_every_group` in `sodalis-simulation/tests/data_plane/storage.rs`.
