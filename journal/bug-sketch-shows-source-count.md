# A prober that fills a sketch estimates its member's sources (open, three attempts failed)

- **Found by** the developers and an independent model that reviewed the [spare capacity](spare-capacity.md).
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
- `whole-class` hides the most from these probers, but the last still works. And of 5,600 sources of one weight it keeps no row, against 4,316, and it keeps fewer root votes than the stated capacity.

None was adopted.

## Why the last prober beats every policy

Let it know a set `P` that contains the member's sources `M`, such as the published ones. With its own sources `Q`, the table has `|Q| + |M|` candidates, and
with `P` forged too, `|Q| + |P|`. Whatever offset a policy derives from its history or its key is the same in both, so the difference of the two readings is `|P| - |M|`. Noise that is new in each
epoch averages out. Only a policy that tells a forged record of `M` from a real one escapes, and the records are equal. That leaves the policies that do not count
`P` at all, but the prober may choose any `P`. This argument has not been checked by anyone else.

**It also shows one chosen source,** with `P` as that source alone, forged in every second epoch. After a day, 74% of the guesses for 100 members were right for IPv4, and 96% for IPv6.
The manual had claimed 49% to 54%, which holds only for a prober that does not forge the source.

**A fix** needs a table that cannot be filled: a row for every /24, which is 190 MB, or rows that are uploaded after the root has opened, at one round trip to the members for each level.
Root votes, IPv6 and ports would keep their limits even then.

- **Tests,** expected to fail: `crates/sodalis-sketch/src/build/tests/known_leaks.rs`.
