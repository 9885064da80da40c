# Two sFlow agents that stated one address counted as one exporter

- **Found by:** An independent model that tested exporters.
- **Symptom:** The later agent had no warm-up, so its steady senders looked new.
- **Cause:** An agent was identified by the address in its datagrams and by its source port, but not by its source address.
- **Fix:** Another source address counts like another source port: as a further exporter while the earlier one is in use.
- **Test:** `sflow_agents_that_state_one_address_differ_by_their_source`.
