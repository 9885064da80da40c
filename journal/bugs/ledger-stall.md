# The ledger stalls if a group stops after the other two have committed

**Fixed for four groups by the [agreement protocol](../agreement.md). Among three, no protocol avoids it while one group may lie and an epoch has one result.**

- **Found by** the [review of faulty parties](../faulty-parties.md), and reproduced by an independent model that checked clients' histories.
- **Symptom:** no entry for that epoch or any later one until the group returns.
- **Cause:** a group that has voted never aborts, and two equal commits justify neither entry.
- **Test:** `group_that_stops_after_two_votes_delays_the_result_only_among_three_groups` in `sodalis-simulation/tests/data_plane/storage.rs`.

## Why some stall must remain

Suppose that any two groups could always end an epoch without the third. Call a group *bound* once it would no longer fail the epoch with c alone.
At the close neither a nor b is bound, because two groups cannot compute a result. In a run that publishes, both end up bound. Say a is first, and stop there.

| Run | What happens next | Outcome |
| --- | --- | --- |
| 1 | b stops | a and c end the epoch. a is bound, so they publish the result. |
| 2 | a stops | b is not bound, so some messages from c make b fail the epoch with c. |
| 3 | The link between a and b is slow, and c lies: it acts towards a as in run 1, and towards b as in run 2 | Both of these |

a cannot tell run 3 from run 1, nor b from run 2, so the epoch gets two valid entries. A fourth group would be needed.

## What could be narrowed

The stall could start when a group signs the result, instead of one exchange earlier, when it commits. A plain timeout is wrong: one group signs the failure
while the other two sign the result, and no entry ever gets enough signatures. The two groups would each have to sign a release, withdrawn if the other has already
signed the result, and two releases would justify the failure. That changes the ledger's format and the model check, leaves the exchange of signatures exposed, and was not built.
