# A gateway without its event log made consumers unblock every source

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** until it had caught up, a resuming consumer got 410, and then 200 with no event.
- **Cause:** an empty or old log was served as if it were complete.
- **Fix:** until the log has recorded a confirmed list, it serves only readers whose state it can continue. Others get 503, and webhooks wait with `compacted`.
- **Cost:** a gateway that has never had an event answers 503 while the groups are unreachable.
- **Test:** `lost_event_log_answers_503_until_it_has_the_list_and_then_410`.
