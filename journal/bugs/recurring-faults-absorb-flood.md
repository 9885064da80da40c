# Recurring faults let a young baseline absorb a flood

- **Found by:** The checker, with short pauses, link delays and wrong clocks.
- **Symptom:** From the 131st epoch on, every result lacked sources of a constant SYN flood, also with full contributors. Without faults, 153 epochs were exact.
- **Cause:** A young baseline is a plain mean, whose weight also scales the limit on its rise. Only whole epochs reduce that weight, and the minute after any loss is partial. With a fault every minute, the weight stayed at 1, and the baseline rose by 1/64 of the threshold in each flooded epoch.
- **Fix:** A partial epoch has the weight of a mature baseline. Before the first whole epoch, traffic that is not a flood is still learned at once, because every start is partial.
- **Cost:** A young baseline follows ordinary growth more slowly in partial epochs.
- **Limit:** A member that has never had a whole epoch is still in its warm-up, and learns a flood that grows slowly.
- **Test:** `crates/sodalis-detect/tests/detection/recurring_faults.rs`.
