# Hiding a member's counts from a prober that fills its sketch

A prober that fills a capacity sees which of its own prefixes were kept, from `min_packets`, the hosts, or the listing itself. That gave it the member's number of sources, their changes, and over 560 epochs whether it reported one chosen source.

## What cannot be hidden

Let a table keep every row up to the stated capacity `C`, and hold at most `S`. A prober that has always been present can make its sources look like ordinary ones. Then the chance that it loses a row is a function of the total, which rises from 0 at `C` to 1 past `S`. One of the `(S − C)/d` steps of size `d` in between has a rise of at least `d/(S − C)`. So no policy hides a difference of `d` sources better than that, and repeated readings only add to it.

The same holds without a capacity for one source at a time: forged probes from a source that the member already reports change nothing, and others add a vote.

The bound disappears only if one of these rules changes:

- **One upload of at most 7.5 MB.** A row for every IPv4 /24 is 190 MB. Uploading rows after the root has opened would tie their number to public data, at the price of a round trip to the members for each level.
- **Exact results up to the capacity.** With `C` = 0 the onset could be anywhere.
- **P7**, to accept what it accepts of floods: that a member's load differs from its own baseline.

The argument does not cover a prober that arrives later. That is the room that the design uses.

## Options

| Option | Outcome |
| --- | --- |
| Noise in each epoch alone | It averages out. |
| A secret, constant capacity | Heavy probes measure the capacity, and light ones then the count. |
| Eviction by hash, whatever the weight | Five forged probes would displace a real attacker, and the kept share still gives the count. |
| A quota for each /32 | It lowers the capacity of a busy prefix, and forged sources avoid it. |
| A secret number of decoys with Pareto weights | Built, and replaced: see below. |
| Deciding from the total of all shards | A member knows the rotation, and fills one shard. That shard must evict, whatever the total. |
| A random walk over the weights, without a baseline | Not built. By calculation its error is a ninth of the spare rows, less than half of what members differ by. |
| A baseline that follows within minutes | Not built. A prober raises it to its cap within minutes too. |
| Free rows for published sources | Not built. It answers one overlap set of several, and the prober can publish any number of sources. |
| **A slow baseline of the member's own votes, plus noise** | Chosen |

**The decoys did almost nothing.** Their weights started at 5, the threshold in records. But the detector weighs a record as 60, so nearly all decoys were lighter than every probe. Their tests used weights of 5 and 6, and passed. With the right scale, a sweep of the weights would still have separated two distributions of different shape.

## The design

A limit keeps the heaviest `C + pad(r)` candidates, where `r` is the rank of the cut. `pad` is the member's mean number of votes heavier than `r`, plus noise. What a prober reads is then `C`, the noise, and the distance of the votes from their baseline.

| Part | The attack that it answers |
| --- | --- |
| A baseline for each weight class; weights rounded to 4 bits | A sweep of the weights. With exact weights, probes fit between any two sources. |
| A baseline for each shard, and a rotation that never changes | One chosen source: it is in its shard's baseline, and the others no longer average out. |
| Ties in a secret, fresh order; for rows, [within a shared bucket](row-selection.md) | Readings just before and after the chosen source's tie hash |
| A mean over 30 days, in which an epoch differs by at most an eighth of the spare rows; none that overflowed | Raising the baseline to its cap |
| A secret cap, from half to two thirds of the spare rows | What a member above the cap shows |
| Noise that drifts at 8 periods | Averaging before and after a change |
| Two noises of secret variance | The variance of the readings, which grows with the number of sources |
| Independent noise for each limit | Solving two readings of one epoch for the noise |
| No child lighter than the parents' cut; a child's tie is its parent's | Evicting the member's /24s, and reading the bare baseline of its /28s |
| Baselines are saved, and divided anew when the shards change | A restart, or a public epoch at which all are empty |

The IPv4 tables grew from 256 to 1,280 spare rows a shard, so the shares grew from 7.03 to 7.39 MB. With 32 and 64 shards there are 448 and 96, because more witnesses take the room. The IPv6 shard did not grow: its node is the busiest. The roots' spare votes come out of the density check's margin, and the exact IPv6 limit rose by 480.

Beyond a capacity, members no longer keep the same prefixes among equal weights, and a heavy source loses hosts that are lighter than the cut.

## Measured

    cargo test --release -p sodalis-sketch measure -- --ignored --nocapture

Each of 200 members has up to 600 sources in the IPv4 shard, or up to 250 scattered IPv6 sources or ports, with about the generator's weights. They are steady. The error is that of the best linear estimate from the prober's readings: 2 with decoys, and 10 now. Guessing has an error of 173 for IPv4, and 72 otherwise.

| Prober | IPv4, decoys | IPv4, now | IPv6, decoys | IPv6, now |
| --- | ---: | ---: | ---: | ---: |
| Light probes | 5 | 173 | 23 | 72 |
| Heavy minus light | 5 | 173 | 7 | 72 |
| Just above minus just below the usual weights | 3 | 173 | 3 | 72 |
| Children, after evicting the parents | 173 | 173 | 33 | 72 |
| Root votes | 0 | 173 | 0 | 72 |
| Rows of scattered /24s | | | 43 | 72 |
| /48 votes | | | 47 | 72 |
| Ports, in the IPv6 columns | | | 0 | 72 |

With decoys, a chosen IPv4 source among 1,000 was guessed right for 33 of 40 members after 560 epochs. The longer runs below read the cut without building tables, for 100 members; for a chosen source, 1,000 and 200.

| Prober | IPv4 | IPv6 |
| --- | ---: | ---: |
| A steady chosen source, right guesses after 560 and 8,640 epochs | 49%, 52% | 51%, 54% |
| A source that starts between two such series | 52%, 51% | 53%, 49% |
| The mean of 8,640 readings | 171 | 72 |
| The variance of 360 and of 8,640 readings, with sources that are absent half of the time | 166, 170 | 70, 69 |
| A change of the count, from 1, 60 and 2,160 readings before and after | 62, 28, 26 | 23, 11, 10 |
| 1 and 10 pairs of readings, one of which also forges all the member's sources | 56, 19 | 22, 7 |
| Overflowing the shard since the member's first epoch, 360 readings | 10 | 4 |
| Raising a baseline of 1 day with 3,000 sources, for 1 and 10 days | 171, 76 | 69, 29 |
| Raising one of 60 days, for 30, 90 and 180 days | 173, 121, 64 | 71, 48, 25 |
| Members of up to 1,800 and 750 sources; guessing has 520 and 217 | 212 | 83 |

The standard error of the shares is 1.6 and 3.5 points. A better prober may exist. A source that starts and stops at known times moves each reading by 1 against the fresh noise, so by calculation some 10,000 epochs of that show it. A prober that forges the source [can cause that](bugs/sketch-shows-source-count.md).

## Wrong guesses

- That the earlier bound ruled out a baseline. It does so only for a prober that is present while the baseline forms.
- That a baseline hides the count from every later prober. A review found the overlap prober: it forges the sources that results list, and those that the member already reports take no further row.
