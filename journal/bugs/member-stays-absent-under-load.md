# Under a load, one missed epoch kept a member out of the next ones

**Open.**

- **Found by** an independent model that checked its record of a real cluster.
- **Symptom:** seven members needed 4.5 s, and one 6 s. It was counted until its gateway restarted once, and was then absent from further epochs.
- **Cause:** only a contributor to the last epoch got the 2 s after its turn. The other way back is a certificate within 3 s, which nobody gets under such a load. So each exclusion caused the next.
- **Failed attempt:** while most uploads needed over 3 s, every running upload got that wait. The member then returned, also on real processes, and the grid of [the seal's invariants](../seal-invariants.md) passed.
  But an independent model gave seven members about 10 Mbit/s and one 2 Mbit/s, on two cores. That member then added its wait to every epoch, and 4 of 25 failed with `overload`, against 0 of 20 before. The exact path was not traced.
  No single member may fail epochs, so the change was undone.
- **Not tried:** ending that wait at `max_seal_deadline_ms`, or granting it once in several epochs.
- **Test:** the expected failure `member_that_was_left_out_under_a_load_returns_with_its_earlier_delay` in `sodalis-simulation/tests/slow_uploads.rs`.
