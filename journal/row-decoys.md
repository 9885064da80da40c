# Hiding a member's row count

A prober that fills a table sees which of its own rows were evicted, from `min_packets` and the hosts in the result. 4,096 /48s gave a member's IPv6 source count to within 2.

## What is possible

A table must keep every row up to its stated capacity, and must evict past its size. It cannot tell a prober's rows from others. So the number of probes at which evictions start gives the count to within the spare rows, whatever the policy. The most that a policy can do is to use that whole range, and to keep repeated probing from narrowing it.

| Option | Outcome |
| --- | --- |
| Noise in each epoch | Not built. It averages out. |
| A secret, constant capacity | The first choice, and wrong: probes that are heavier than every source measure the capacity, and light ones then give the count. |
| Eviction by hash, whatever the weight, with decoys | Not built. It also hides the weights, but five forged probes would displace a real attacker. |
| A quota for each /32 | Not built. It lowers the capacity of a busy prefix, and forged sources avoid it. |
| Spare rows, for which decoys with weights compete | Chosen |

Each level has a sixteenth of its table's capacity as spare rows. The number of decoys is uniform up to that, and derives from the member's signing key, so it survives a lost disk. Their shards and weights are drawn in each epoch: with a fixed number in each shard, the variance among the shards would give the count. The weights follow a Pareto distribution with a secret scale and shape. Up to half of the IPv6 decoys outrank everything, as the rows of the higher levels do. The same decoys apply to the limit of 65,536 IPv6 /48 votes.

## Measured

`cargo test -p sodalis-sketch decoys -- --nocapture`: 24 member keys, 100 sources of weight 6 in the shard, and 4,700 probes. The figures are the standard deviation of what the prober sees, in sources. Without decoys, each is 0.

| Prober | One IPv4 shard of 16 | IPv6 |
| --- | ---: | ---: |
| Light probes | 78 | 119 |
| Heavy minus light probes | 76 | 104 |
| Uniform over the spare rows, in theory | 74 | 148 |

An upload grows from 6.69 to 7.03 MB, and the IPv6 shard by 30%. The effect on latency was not measured.

## What remains

- A change of the count: 200 more IPv6 sources showed to within 2.
- The count to within 512 IPv6 or about 4,096 IPv4 sources, and more closely if the decoys happen to be very few or very many.
- The decoys' weights are not fitted to real traffic. A prober that sweeps the weights over many epochs, and knows the real distribution, can estimate the decoys. Not measured.
- Each new signing key gives the prober an independent sample.
- A member that knows the layout key knows the order of ties, so with steady traffic it could attribute a change to one prefix. Not measured.
- The roots' vote limits have no decoys, because the density check fixes them. Layouts with fewer than 512 rows a shard have no spare rows.
