# A gateway whose ledger write had failed took no new version

- **Found by** the simulation's test of [a full disk at a new version](full-disk-at-new-version.md), once results were [written in the background](gateway-hung-disk-stays-healthy.md).
- **Symptom:** the member was left out from the version's first epoch, and got no results until the disk had space.
- **Cause:** adopting a version opened the ledger's database to verify its entries, which fails on a full disk after a failed write.
- **Fix:** a gateway opens it only if it holds an entry that the version affects.
- **Cost:** none.
- **Test:** `gateway_with_a_full_disk_follows_a_version_and_stores_it_later` in `sodalis-simulation/tests/readiness.rs`, unchanged.
