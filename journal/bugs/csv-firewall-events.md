# nfdump's firewall events were dropped

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Denied probes gave no vote.
- **Cause:** A row with 0 packets was discarded.
- **Fix:** A row without counters and duration counts as one packet.
- **Cost:** The CSV names no event, so a created flow's first packet may count again at its deletion.
- **Test:** `file_variants::nfdump_biflows_and_events_count_each_packet` in `sodalis-flow`.
