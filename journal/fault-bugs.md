# Bugs that fault tests found

Seeds refer to the commit before each fix. Only the new member's first upload produced a wrong result.

## Found by the simulation

| Symptom | Cause | Fix |
| --- | --- | --- |
| `raft`, most seeds: the run never ended | A node with an empty log knew the leader's name but not its address, and retried a proposal without waiting. | Wait for a change of the leader's name. |
| `raft` 60: no leader ever again | Recovery waited for the highest log of all answers, which a node without a vote held. | Count only voters and a running leader. |
| Replacing all voters: a removed node never rejoined | It discarded its log, and with it the addresses of the current voters. | Remember the leader. |
| `node-loss` 15, 16, 43, 46: epochs failed without any fault | Bulletins went to the configured endpoints until a roster was known, and only a leader used them. Two groups of 5 voters whose leaders were not among their 3 endpoints never learned of each other. | Followers relay bulletins to their leader. |
| `node-loss` 167: a result took 17 s | An evaluator sent findings to a leader that lost power and was elected again. The leader's name had not changed, so it waited out a 15 s timeout. | Send again on every new term. |
| `node-degradation` with lossy links: epochs failed | Among other things, each reset connection restarted its whole shard. | Send the message again. This did not suffice; see below. |
| `chaos` 256, 260, 268: epochs failed at their close, long after the faults | Two voters of one group had clocks an hour ahead at once, in seed 268 for 10 ms. The group aborted the next 256 epochs, permanently. A shared time server makes this a single fault. | A leader acts at most 1 s ahead of another group's time. |
| `configuration-change`, 9 of 180 seeds: the first result with a new member differed from the plaintext merge | Its gateway ran before its first epoch, and kept the reports that it could not sign as late votes. | Keep no report of an epoch in which the gateway is not a member. |
| `configuration-change`, 2 of 300 seeds: a gateway never showed another result | Its disk was full when a version with a new group key was installed. The file was offered once, and the network may not supply such a version. | Retry an installed version after a disk error. |

After both fixes, 500 seeds of `configuration-change` pass.

## Retention

Retention in days was out of reach of any run. With `--retention 1m`, 6 members and 400 epochs of 2 s:

| KiB at the same point of the pruning cycle | Minute 3 | 7 | 11 | 12 |
| --- | ---: | ---: | ---: | ---: |
| A node without its shares | 2,085 | 2,260 | 2,224 | 2,164 |
| Its Raft database | 420 | 420 | 420 | 420 |
| Its ledger database | 140 | 140 | 140 | 140 |
| A gateway without its outbox | 4,376 | 5,548 | 6,112 | 6,052 |

A gateway grows until its scan window of 10 minutes is full. All 400 epochs were published; 10 differ from the
ground truth, each in or directly after an epoch with a late sketch. After pruning, a restarted gateway had the
same 10,585 blocklist entries as one that kept running, and `verify --first-epoch` accepted the retained results.
Nodes and gateways with an empty disk, or away for twice the retention, caught up, with a logged gap.

Two things would have hidden the plateau. Receipts were pruned once an hour, and the benchmark checked results
after the run, when 237 of 270 were gone.

## Bad links

`node-degradation` first included lossy and partly blocked links, and demanded that no epoch fail. In
7 of 200 seeds one did: a node that its own group can reach keeps its shards, although it cannot
finish some 60 rounds with another group. For a while those faults were split off as `bad-links` with
a weaker demand. That was the wrong response, and the scenario again demands that no epoch fails.

| Change | Seeds with a failed epoch |
| --- | --- |
| None | 7 of 200 |
| A stalled call is repeated through another node of the own group; a returning node stays out of closed epochs | 4 of 200 |
| Also through a node of the counterpart's group, since all own nodes may be cut off from the counterpart | 3 of 600 |
| Followers send the bulletin too while an epoch is overdue. In all three seeds a leader was cut off from every voter of one group, which so kept an old roster. | 3 of 800 |
| An evaluator looks up shares through its leader | 0 of 1,500 |
| Later changes, among them a seal that no longer waits for members in both other seals | 2 of 400 |
| A fetch from another group goes to a node that answers a probe, or through a peer | 0 of 1,500, and 1 of 1,500 at `8971373` |
| The leader repeats a probe once after a reset | 0 of 1,500 |

The 3 of 800 and the 2 of 400 have one cause: evaluation messages had other routes, and shares had none.

- Seeds 455 and 617 of `5cb4d2a`, and 62 of `f083e22`: in a group of 5, the evaluator's links to both
  holders of a shard were down. Its fallback, a fetch from the other groups, asked one fixed node of
  each, and one of those links was down too. Seed 627 was also on record, but passes at `5cb4d2a`.
- The 2 of 400: the group had refused a late member, so only that fetch could supply its shares. The
  first fix had left it alone, on the wrong guess that this needs a second fault.

In seed 908 of `8971373`, lossy nodes kept leaving and rejoining the rosters, and one shard restarted
over and over. One reset of a probe was enough to count a node as dead. The slowest result of the last
sweep took 16.3 s, so heavy loss in several groups at once can probably still reach the deadline.

Evicting the node was rejected on paper: both ends of a bad link see it, so healthy nodes would be
evicted as often as the bad one.

## Overload

[Overload](overload.md) has the bugs that only a starved cluster showed.

## Planted bugs

Each was a temporary patch to the product. `tests/planted_bugs.rs` keeps four variants that need none.

| Bug | Scenario | Seeds that failed | Checker |
| --- | --- | --- | --- |
| The Raft log is acknowledged without fsync | `raft` | 4 of 12 | agreement |
| | `majority-loss` | 0 of 12 | |
| | `blackout` | 6 of 24 | P1, P5 |
| Shares are acknowledged without fsync | `majority-loss` | 0 of 12 | |
| | `blackout` | 6 of 24 | P1 |
| `Accept` applies after `Seal`, which gives a second seal | `chaos` | 0 of 20 | |
| | `stragglers` | 8 of 24 | P1, P5 |
| The first contributor is evaluated twice | `node-loss` | 3 of 3 | P2, P3 |
| The chain skips an epoch | `node-loss` | 3 of 3 | P8, later also P6 |
| A recovering node votes for any log | `raft` | 7 of 100 | agreement, catch-up |
| Recovery settles for two answers | `raft` | 5 of 100 | agreement |

The misses changed the simulation. The other groups mask one group's lost shares, so `blackout` was
added. An `Accept` rarely races a seal by chance, so `stragglers` was added. The P6 checker took the
next epoch from the product's own function, and so agreed with the bug; it now counts by itself.

## Sweeps

| When | Whole cluster | `raft` | Violations |
| --- | --- | --- | --- |
| Before the clock fix | 2,300 | 2,000 | `chaos` 256, 260 and 268 |
| After it | 1,770 | 2,600 | None |
| With the relays for bad links, seeds from 1,000,000 | 10,000 | | None |
| At `867b15a`, seeds from 2,000,000 | 10,000 | | None |

Each 10,000 are 3,200 of `node-loss`, 1,760 of `chaos`, 1,600 of `node-degradation`, 1,200 each of
`gateway-faults` and `majority-loss`, 800 of `stragglers` and 240 of `blackout`.

An early batch of `raft` aborted: redb panicked with "Cannot shrink with writable
pages outstanding" while it closed a database. The seed is one of the 160 from `2010000`, `2020000`,
... `2080000`. redb compares the file's length with the size to which it grows, and the simulated
disk let a killed process read the length that its successor had written. That is now refused, and
all 1,280 of those seeds pass. The seed was never isolated, so the cause remains a guess.
