# Slow ports in two groups failed an epoch (open)

- **Found by:** The checker's `slow-nodes` round: seed 5, 8 members, epochs of 5 s.
- **Symptom:** From 1.1 s before a close, the listening ports of b3 and c4 carried 2 and 10 Mbit/s. That epoch failed with `timeout`; the other 54 of the run were published. No leader logged either node as slow during the 21 s, and two leaders moved the shards of healthy nodes instead.
- **Cause:** Unknown. On a later commit, the same faults from 0.4 s after a close led to both demotions within 4 s, and failed nothing. The fault may have to start during the probes before a close.
- **Test:** None. It was seen once, and the round's start within the epoch depends on the wall clock.
