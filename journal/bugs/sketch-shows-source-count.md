# A prober that fills a sketch estimates its member's sources (open, three attempts failed)

- **Found by** the developers and an independent model that reviewed the [spare capacity](../spare-capacity.md).
- **Cause.** The prober's sources and the member's share one table, and the prober sees which of its own were kept.

## Attempts

Each is a policy in `experiments/sketch/limit-policies.patch`, on the real `Limit`:

    POLICY=prior cargo test -p sodalis-sketch measure_policy -- --nocapture

| `POLICY` | The change |
| --- | --- |
| `worst-case` | Every member uses the spare rows of the largest baseline, with fixed weights, instead of its own. |
| `prior` | A member without a baseline uses one of a secret size. |
| `whole-class` | No baseline. Each weight class has a secret limit, and is kept whole or not at all, so an epoch shows one bit. |

The table has the prober's error for 100 members with up to 600 IPv4 sources in the shard, from 30 epochs for each probed weight. Guessing has 173.

| Prober | Today | `worst-case` | `prior` | `whole-class` |
| --- | ---: | ---: | ---: | ---: |
| At the first start, light probes | 12 | 75 | 136 | 136 |
| The same, with three weights | 38 | 63 | 63 | 171 |
| The same after one epoch within the capacity, heavy minus light | 28 | 77 | 28 | 149 |
| After 100 quiet epochs, light probes | 171 | 77 | 171 | 136 |
| The same, with and without the member's sources forged | 22 | 24 | 22 | 55 |

- `worst-case` opens the leak to every prober, at any time.
- `prior` lasts only until the baseline has one epoch, and a prober supplies that epoch.
- `whole-class` hides the most from four of these probers, but lets the fourth beat guessing, and the last still works. And of 5,600 sources of one weight it keeps no row, against 4,316, and it keeps fewer root votes than the stated capacity.

None was adopted.

## Why the last prober beats every policy

Let the prober forge a set `P` beside its own sources `Q`, in every second epoch. If the member has the sources `M`, that adds one candidate for each source of `P` outside `M`.
Today an offset from the key or the slow baseline cancels between the two readings, and fresh noise averages out. So the prober learns how many sources of `P` are in `M`.
That is the whole count only if `P` contains `M`, as in the measurements. The published sources lack those with fewer than three reporters.

Another policy could blur that, as `whole-class` does, or charge for records instead of sources. But it must keep everything up to the stated capacity, and cannot beyond the table's size.
So [at some size of `Q`](../spare-capacity.md#what-cannot-be-hidden), one more candidate changes the chance that a probe is kept. A forged source that the member has already is no further
candidate, and the prober can keep the total of records equal. Exempting some sources only moves the prober to others. This shows a leak under every policy, but not how many epochs it takes.

**It also shows one chosen source,** with `P` as that source alone, forged in every second epoch. After a day, 74% of the guesses for 100 members were right for IPv4, and 96% for IPv6.
The manual had claimed 49% to 54%, which holds only for a prober that does not forge the source.

**A fix** needs a table that cannot be filled: a row for every /24, which is 190 MB, or rows that are uploaded after the root has opened, at one round trip to the members for each level.
Root votes, IPv6 and ports would keep their limits even then.

- **Checked** by an independent model, which ran nothing. The conclusion holds. It removed two claims, that the published sources contain the member's and that every policy gives the exact difference, and added the step from the stated capacity.
- **Tests:** `crates/sodalis-sketch/src/build/tests/documented_limits.rs`.
