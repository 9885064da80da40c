# Failures in the simulation's sweeps

Each sweep of 10,000 `mixed` seeds found about two failures. Every change gives a seed another course, so a seed that
passes afterwards proves nothing. Each cause was traced on its own commit, and has a test that fails without its fix.

To find rare causes sooner, some sweeps ran a **harsh** variant, which is not in the repository. Every fault starts from
0.1 s before to 1 s after a close, and lasts at least 1 s. `chaos` always has its shortest gaps between faults.

| Seed | Symptom | Cause | Test |
| --- | --- | --- | --- |
| 5003055 | `lost_shares` with healthy gateways | [A gateway sent a shard at most four times](#resending-a-shard) | `gateways_resend_a_shard_that_two_groups_lose_five_times` |
| 5008158 | A result after 18 s, then `overload` | [Two leaders had no common neighbor](#two-forwarders) | `nodes_without_a_common_neighbor_are_joined_by_two_forwarders` |
| 7001126, harsh 7401524 | A healthy member was left out | [No measurement during the first or second epoch](#the-first-two-epochs) | `slow_node_is_demoted_during_each_of_the_first_two_epochs_after_a_start` |
| 7004154 | `lost_shares`, although a copy existed | [The first empty answer after an outage counted](#when-shares-count-as-lost) | `shard_is_not_lost_at_the_first_answer_after_a_long_outage` |
| Harsh 7400845, 7400949 | 405% and 402% of the bound on calls | [A lossy gateway kept asking forwarders](#tunnel-searches); in the second, a third of the calls | `caller_with_a_lossy_link_of_its_own_asks_few_forwarders` |
| Harsh 7402032, 7401524 | A healthy member was left out | [The model lost packets after the fault](#the-loss-model) | None |

## Resending a shard

Two refusals by a node that was catching up, and two new rosters, used up all four transmissions. The group then lost the
shard's evaluator, and a second group lacked the shard too. The first guess, a submission that one group had refused as late, was
only a part of it: all five gateways had stopped sending.

| Option | Outcome |
| --- | --- |
| A higher limit | Not built. It moves the failure, and gives a faulty group more bytes at once. |
| Four at once, then one in 4 s | A group without a majority got a blind retry every 4 s: 372% of the bound on bytes in harsh 7420186 |
| The same, but after the fourth only for a new evaluator or a report that the shard is missing | Chosen. 223% in that seed. |

A call that a new roster cancels during its delay no longer counts. A faulty group can now draw about 9 copies of an upload
in its 20 s instead of 4, within its own pacer.

## Two forwarders

The leaders of a and b each had a third of their links blocked, and no node reached both. Group b never got a's seal.

| Option | Outcome |
| --- | --- |
| Followers relay statements to their leader | Not built. Two such evaluators would stall in the same way. |
| Demote a node that cannot reach another group | Not built. Another group could then move shards. |
| A repeated search also asks forwarders that it reaches through a tunnel | Chosen. It nests one more TLS session, and needs no change in a server. |

Drawing one forwarder for each group from both kinds failed the test, because silent direct ones took the turns. The
tunnelled ones are additional candidates. A process that has no tunnel to any neighbor of its target still finds no path.

## The first two epochs

A node had no late round in its first epoch, whose usual duration it did not know. A node at 10 Mbit/s then made that
epoch take 8.1 s. One slow first epoch also moved the second one's round past the seal deadline: 4.2 s. The history now
starts with an assumed epoch of 1 s, or longer with more than 100 members. Both take under 3 s.

## When shares count as lost

A group returned after 8.5 s without a majority. Its evaluator answered a fetch 1 ms before it had loaded its group's copy, and
the 8 s had already passed.

Restarting the 8 s at every failed fetch or new roster was wrong. A true loss then lasted until the 20 s deadline, and took the
next epoch with it, in 5 of 8,500 harsh seeds. The 8 s run as before, and the same two evaluators must also have answered for
the last 2.5 s.

## Tunnel searches

A gateway with 50% loss passes about half of its probes, and each answer made that node a forwarder again. A failed probe now
excludes the node for 4 s. The test's requests to forwarders fell from 211 to 31 in 30 s. There is still no hard limit: a budget
for each target group that allows one search for each of its nodes would not be lower than what the sweeps reach.

The search backoff had three reset rules. It now resets only after its longest delay without a request.

A peer with 20% loss gets 1.026 copies of an upload before these changes and 1.028 after, over 400 seeds. The test's 20 seeds
gave 1.062, against a limit of 1.05. It now has 200 seeds and a limit of 1.045. A fifth fast probe gave 1.023, but took a tunnel
past the 1.2 s of another test, and was dropped.

## The loss model

The simulation drew all retransmissions of a packet when it was first sent. A loss of 1 s therefore still dropped the retry at
1.54 s, and held a shard for 3.3 s on a node that measured itself as healthy. Each retransmission is now drawn at its own time.
That makes short losses milder. One connection to each of two groups that stalls for 3 s would still leave a member out.

## Sweeps

The rows are in the order of the changes above. A sweep that was stopped counts only its completed blocks of 500.

| Code | Scenario | First seed | Seeds | Failed |
| --- | --- | ---: | ---: | --- |
| `3adfed6` | `mixed` | 7000000 | 3,000 | 7001126 |
| A first form of `d6beb13` | `bad-links` | 7100000 | 1,000 | None; p99 4.5 s, at worst 8.1 s |
| `d6beb13` | `chaos` | 7200000 | 1,000 | None |
| `d6beb13` | `slow-nodes` | 7300000 | 1,000 | None |
| `d6beb13` | `mixed` | 7003000 | 3,000 | 7004154 |
| `d6beb13` | Harsh `mixed` | 7400000 | 4,000 | 7400845, 7400949, 7401524, 7402032 |
| With the restarted 8 s | Harsh `mixed` | 7410000 | 8,500 | 7410041, 7410444, 7414445, 7415144, 7415644 |
| Without it | Harsh `configuration-change` | 7500000 | 500 | None |
| `189d9b7` | Harsh `mixed` | 7420000 | 1,500 | None |
| About `6b003d1` | Harsh `mixed` | 7430000 | 2,000 | None |
| About `6b003d1` | `mixed` | 7020000 | 3,000 | None |
| `3e5590d` | `mixed` | 7040000 | 4,500 | None |

The last 9,500 seeds are too few to show a rate below 1 in 10,000. In them, a member reached 351% of a healthy epoch's calls and
307% of its bytes, against the limit of 400%.

## Release 0.4.0

| Seed, groups | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 1010587, 3 | A vote for `lost_shares` after an outage of 45 s | Evaluators looked for shares that had expired at the vote deadline | The reason is `timeout` from then on |
| 2000777, 4 | A healthy member was left out | A group's log writes hung while its disk probes passed. It reported health, so the scenario broke a second group. | A hung log write makes a node unready. The scenario checks the health again after its pause. |
| 2001045, 4 | 433% of a member's calls | A gateway with a delayed link sought a faster tunnel to each node | No such search for a steadily slow path while most paths stall. Applied to lossy paths too, the worst of 40 epochs with a lossy leader took 3.2 s instead of 2.6 s. |
| 2001643, 4 | 401% of a member's calls | A gateway polled four groups every 0.2 s through a long epoch and a restart | A poll lasts 0.4 s once its group has the certificate |
| 1001043 and 1001242, 4 | 475% and 406% of a member's calls | The first gateway was isolated, and asked two forwarders in each group about each node. The second was not traced. | None of its own. Stall reports and polls for versions have since been deleted. |
| 8005575, 3 | A collector's frames exceeded their bound by 3% | On a link with 48% loss, a frame timed out, which reduced the size to the minimum. The response to an older, full frame then arrived after 4.2 s, and was taken for the path's delay. So the size returned to the maximum, and 3.7 MB queued up, which left in the next period. | A response to a frame from before the last failure changes neither the size nor the delay |
| 9004777, 3 | A collector's frames exceeded their bound by 0.5% | The collector was isolated for 0.27 s across the end of a period. About nine frames waited in its connection until the first was 150 ms late, and left in the next period, for which the bound allows five. This follows from the fault's times and the counts; the frames were not logged. | Open |
| 9000848, 4 | 402% of a member's calls | In one epoch, three groups of five nodes changed leaders or had partitions, and the gateway restarted from an old disk. Of its 290 calls, 109 were polls, 61 probes for tunnels and 50 status calls. The restart renews each budget's burst, which is the likely cause. | Open |

On `22500c49`, the scenario `mixed` ran 6,500 new seeds with three groups and 6,500 with four, from 9,000,000 on. The two above failed, each only by its traffic. The plan had been 10,000 of each.
The later change for [a group that returns](batched-uploads.md#a-group-that-returns) has had only the seeds of the test suite.
