# Groups that were restored from before a version signed a second history

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** two restored groups refused version 2 and its entries, and signed those epochs as failed after 46 s. Three stopped for good.
- **Cause:** a node takes a started version neither from its file nor from one group unless its ledger is current, which needs that version. Its wait for the offered entries had a timeout.
- **Fix:** a process whose ledger is late sends a lagging endpoint the versions, with an entry that all three groups signed under them. A restored group waits without a timeout.
- **Cost:** a new procedure, which is called every 2 s during a stall. If only failed entries follow the version, nothing proves it, and three restored groups need a newer backup's `consortium.toml`.
- **Test:** `groups_that_are_restored_from_before_a_version_take_it_with_its_results` in `sodalis-simulation/tests/restore.rs`.
