# nftables ignored a dry run and an exemption during an outage

- **Found by** an independent model that checked the clients.
- **Symptom:** after a restart with `enforce = false` and an unknown list, the kernel kept dropping an allowlisted source.
- **Cause:** a format with expiries was not written while the list was unknown, on the assumption that its entries had expired.
- **Fix:** every published list is written. Before the first one, a dry run's output is emptied after 4 s, and a change of the allowlist publishes the unknown list.
- **Cost:** with a lost ledger and no groups, an exemption removes all entries. Other changed settings then take up to `expiry_seconds`.
- **Test:** `dry_run_or_exemption_reaches_nftables_although_the_list_is_unknown`.
