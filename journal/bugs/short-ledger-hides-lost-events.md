# A gateway whose ledger was short did not report its lost events

- **Found by:** An independent model that tested backups.
- **Symptom:** A gateway with an empty disk started before the restored groups had their results back. `since` then got 200 for good, and webhooks no `compacted`.
- **Cause:** The gateway searched the ledger once for epochs that its disk lacked, and took the ledger's end for the end of the search.
- **Fix:** The search continues before each update, until it reaches the epoch of the start. A late find marks the period from before the first new event.
- **Rejected:** Holding events until the ledger gets there, which would hold those of the member's own floods during an outage of the groups.
- **Cost:** Readers are told only once the ledger has the evidence.
- **Test:** `lost_event_log_is_reported_although_the_ledger_returns_only_later`.
