# A separate collector's old records hid `no_flows`

- **Found by** an independent model that checked members.
- **Symptom:** a restarted gateway without flows stayed healthy.
- **Cause:** it read a counter that runs from the collector's start.
- **Fix:** only counts of the epochs since the gateway's start show flows.
- **Cost:** none.
- **Test:** `records_from_before_a_gateways_start_are_no_flows_since_it` in the collector's `losses.rs`.
