# nfdump's reverse counters were dropped

- **Found by:** An independent model that checked flow formats.
- **Symptom:** A scanner that was a biflow's destination had no vote.
- **Cause:** `opkt` and `obyt` were not read.
- **Fix:** They give a second record, unless they equal the forward counters, as counters after the router do.
- **Cost:** A reply with exactly the request's counters is not counted.
- **Test:** `file_variants::nfdump_biflows_and_events_count_each_packet` in `sodalis-flow`.
