# A start with a lost ledger removed every entry

- **Found by** an independent model that checked the connectors, and one that checked the record of requests.
- **Symptom:** `source_expired` for every source, deletions of all CrowdSec bans, and empty BIRD files, until the catch-up.
- **Cause:** the list was published at the head of the local ledger, which was the genesis.
- **Fix:** a list has a `Readiness`. Events and bouncers take only one that two groups have confirmed. HTTP and the outputs also take a stale list from the stored results if the groups are unreachable and that list is not empty.
- **Rejected:** no list at all before the catch-up, because a restart during an outage would withdraw all routes.
- **Cost:** after a start without two reachable groups, the list comes 3 s later, there are no new events, and `/v1/decisions/stream` answers 503.
- **Test:** `lost_ledger_removes_no_entry_from_events_bouncers_or_outputs`.
