# A delayed slot merged two calls

- **Found by:** The project's own measurement of upload times.
- **Symptom:** If load delayed a gateway's timer past the next slot, a node got one call with two shards instead of two calls. Network jitter hides a small shift, but not that.
- **Cause:** The upload put all shards that were waiting for a node into one call.
- **Fix:** The schedule alone groups the shards: those whose slots have the same time form one input, and each input gets its own calls.
- **Cost:** A delayed gateway makes as many calls as a punctual one.
- **Test:** `delayed_timer_merges_no_calls` in the simulation's `late_sketches.rs`.
