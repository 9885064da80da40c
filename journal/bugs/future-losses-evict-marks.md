# Losses of future epochs evicted every real one

- **Found by** an independent model that checked members.
- **Symptom:** after a gateway's start with its clock an hour ahead, a paused collector's member counted in full.
- **Cause:** the gateway gave out its time before it was synchronized, and a collector kept the 64 highest epochs' losses.
- **Fix:** no collector gets an unsynchronized time, and the detector starts in the synchronized epoch. The losses farthest from the newest are evicted, and a step back deletes those of the future.
- **Cost:** a gateway that reaches no two groups within 0.5 s of its start counts no records until it does.
- **Test:** `losses_of_future_epochs_neither_evict_a_real_one_nor_recur` and `unsynchronized_gateway_gives_no_collector_its_time` in the collector's `losses.rs`.
