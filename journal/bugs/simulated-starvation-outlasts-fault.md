# Simulated nodes stayed starved after the starvation

- **Found by** an independent model that ran 32 seeds of `starvation`. Seeds 15, 16 and 28 left a member out of the first epoch afterwards.
- **Cause:** The test, not the product. Queued work and waits for a time slice kept their lengthened durations, up to 28 s beyond the fault.
- **Fix:** When the competitors end, the remainder runs at full speed. The scenario's faults and demands are unchanged, and seeds 0 to 63 pass.
- **Test:** `first_epoch_after_starvation_is_complete`, with those seeds.
