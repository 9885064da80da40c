# Slow ports failed epochs where the nodes share their cores

- **Found by:** The checker's `slow-nodes` round: seed 5, 8 members, epochs of 5 s.
- **Symptom:** From 1.1 s before a close, the listening ports of b3 and c4 carried 2 and 10 Mbit/s. That epoch failed with `timeout`, and no leader logged either node as slow.
- **Wrong guess:** That the fault has to start during the probes before a close. On idle cores, 60 seeds with ports of 0.1 to 100 Mbit/s, from 3.5 s before a close
  to 0.4 s after it, failed nothing. With 2 to 15 competitors on every core, 16 of 24 failed an epoch or left out a member.
- **Cause:** The limit for a demotion rises with the contention, but the probe's timeout did not. During an epoch, a transfer that timed out counted as at most 90 ms, so
  with 4 competitors a dead port was within the limit. The disk probe had the same flaw. That the checker's run had this cause is inferred: its cores were shared.
- **Fix:** A node multiplies these timeouts by its own contention, up to 10, and repeats a round in which that has grown. Of the 24 seeds, one still fails: with 15
  competitors and two usable nodes in each group, leaders flap, which is the [starvation](starved-nodes.md).
- **Cost:** On shared cores, a round of probes can take up to 10 times as long.
- **Test:** `slow_ports_and_disks_on_shared_cores_fail_no_epoch`, which runs the simulation's `shared-cores`.
