# Samples that an sFlow agent dropped were missing from the rates

- **Found by:** An [audit](../audit.md) of the decoders against the specifications.
- **Symptom:** An overloaded agent showed a flood at a fraction of its rate, beside a warning.
- **Cause:** `drops` was not used, because it may be the total of the whole agent.
- **Fix:** A data source's drops raise the intervals of its next samples, as far as its `sample_pool` confirms them. The factor is a mean over 256 samples,
  and ends 1 s after the last drop, so that no innocent sample stands for a burst.
- **Cost:** 8 MiB a listener. The factor is at most 16, and agents without a true pool are not corrected.
- **Test:** `agent_drops` in `sodalis-flow`.
