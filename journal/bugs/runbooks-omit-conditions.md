# Five procedures omitted a condition

- **Found by** an independent model that followed every procedure after a fourth group, a move and a replaced operator.
- **Symptom and fix,** each in the manual only, because the behaviour is the intended one:

| Procedure | What it omitted |
| --- | --- |
| Rival checkpoints | An intact group that has accepted one needs a restore too, because the acceptance is in its Raft log. Without that, the outage continued. |
| The return of group d | An approval names the operator's first long-term key, so a return with a rotated one needs new approvals. `status` shows that. |
| A lost node | The copies of `aggregator.toml` on the administration machine need the new voters too. |
| `replaced-snapshots` | The file has an effect only before a gateway has created its store. |
| A rollback | Commands of 0.4.0 need a current `consortium.toml`. |

- **Test:** none. The corrected forms of the first two and the fourth ran on real processes.
