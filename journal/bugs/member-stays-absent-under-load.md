# Under a load, one missed epoch kept a member out of the next ones

- **Found by** an independent model that checked its record of a real cluster.
- **Symptom:** seven members needed 4.5 s, and one 6 s. It was counted until its gateway restarted once, and was then absent from further epochs.
- **Cause:** only a contributor to the last epoch got the 2 s after its turn. The other way back is a certificate within 3 s, which nobody gets under such a load. So each exclusion caused the next.
- **Fix:** while most uploads need over 3 s, every running upload gets that wait. The longer waits, after a failover or in a general overload, remain for recent contributors, so a member that is always slow cannot keep failing epochs.
- **Cost:** under such a load, a member that is always too slow now adds up to 2 s to each epoch, instead of a quarter of the majority's time. It still leaves the evaluation half of the remaining time.
- **Test:** `member_that_was_left_out_under_a_load_returns_with_its_earlier_delay` in `sodalis-simulation/tests/slow_uploads.rs`, which fails without the fix. The grid of [the seal's invariants](../seal-invariants.md) checks the cost.
