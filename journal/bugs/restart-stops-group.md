# A group of three stops if one voter restarts while another is down

**Open again since 0.4.1.** The two voters cannot rule out an old disk. In 0.4.0 they continued anyway, behind
[a fence](../restart-fence.md), which [lost committed records](old-voter-loses-committed-records.md).

- **Found by** the [design of the recovery](../consensus.md), and reproduced by an independent model that checked clients' histories.
- **Symptom:** epochs fail although two of three voters run.
- **Cause:** the restarted voter waits for a majority without it, or for every voter. Five voters tolerate a restart while one is down.
- **Test:** `voter_that_restarts_while_another_is_down_fails_no_epoch` in `sodalis-simulation/tests/readiness.rs`.

## Why it must wait

In both runs, a1 hears nothing from a time t until a2 has started again, and a3 is down by then.

| Run | After t | a2 starts from |
| --- | --- | --- |
| 1 | a2 and a3 stop at once | Its own disk |
| 2 | a1 is cut off, a3 commits a seal with a2 and sends it out, and both stop | A copy of its disk from t |

a1 and a2 have the same state and get the same messages in both. If they continue in run 1, they sign a second seal in run 2.
A mark of a clean shutdown does not help, because a copy has it too. Nor do the other groups, whose messages may be late.

## What could be narrowed

If a3 is down long before the restart, a1 and a2 can first commit that a3 has no vote, which rules out run 2. An operator
[does that](../../docs/operating/deployment.md#change-a-groups-nodes) today. Doing it automatically needs a stored list of the intended voters, and stops the group if a2 fails
just as a cut-off a3 returns, which it survives now. It was not built.
