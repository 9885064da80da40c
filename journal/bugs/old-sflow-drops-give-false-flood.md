# Old sFlow drops turned ordinary traffic into a flood

- **Found by:** An independent model that checked the fixes of the flow decoders.
- **Symptom:** 40,000 packets/s counted up to 16 times, and their destination as flooded: for 4 to 8 epochs after an overload or an outage
  of the path, and for ever if two agents had one agent address. 0.2.0 showed no flood.
- **Cause:** [Drops](sflow-agent-drops.md) stayed pending while any further one followed within 1 s. The difference between two samplers' counters was read as drops.
- **Fix:** Only the drops of the last second are pending, and those of a longer gap in proportion. Counters that step back are ignored for 60 s.
- **Cost:** No correction in those 60 s, and too little for a data source with under one sample a second, or whose counter is updated rarely.
- **Test:** `agent_drops::steady_drops_do_not_prolong_an_earlier_overload`, `counters_of_two_samplers_with_one_data_source_show_no_drops` in `sodalis-flow`.
