# Share storage and shard evaluation

**Problem.** At 40 members, 93 MB of shares reach each group within a moment and are deleted about
two seconds later. They must survive the loss of a node, and each shard must be on its evaluator.
At 90 MB/s a machine, bytes received per node decide the latency.

## Where the copies go

Computed for eight nodes:

| Option | Received per node | Calls per upload and group |
| --- | --- | --- |
| One node relays every shard to three holders | 42 MB | 1 |
| One node relays every shard to two holders | 32 MB | 1 |
| The gateway sends each shard to its evaluator, which sends a second copy | 23 MB | 8 |
| **The receiving node is the first copy, and the evaluator the second** | 23 MB | 1 |

The first guess was that gateways must upload straight to the evaluators. Counting the receiving
node as a copy gives the same bytes and keeps one request and one receipt. The price is that a
replacement evaluator gathers its shard from all nodes. A third copy is pulled only once an epoch
has been open for 5 s.

Placement balances shard sizes over all nodes, dead ones included, and then moves only the dead
nodes' shards. `shard % live_node_count` would move, and so redo, nearly every shard.

## Attempts

An attempt is the three evaluators' nonces. Two designs were rejected on paper. If an evaluator
answers a new hello with a new nonce, restarts cascade without end. If it keeps its counterparts'
nonces after its own channel failure, the two survivors of a crash restart each other once per
round trip. So only the evaluator that saw the failure changes its nonce, and it waits for both
counterparts to answer.

## What went wrong

- **One file and one blocking write per submission.** On an overloaded machine, aggregators had
  300 to 450 threads. Every retried upload started another blocking write, which is the likely
  cause. Now there is one write at a time, and it takes all waiting shards.
- **A fixed hedge delay of 750 ms.** When all nodes were slow, a group sent up to 331 MB an epoch
  in place of 198 MB, gateway retries included. The delay now starts once half of the writes have
  finished. The gain has not been measured alone, and a starved machine still showed 504 MB.

## Aggregator CPU

`sodalis benchmark --epochs 4 --epoch-seconds 5 --records-per-second 2000`: 40 members, three nodes
a group, 32 shared AMD EPYC cores at load averages of 100 to 190. These are single runs on
successive commits, so they show a direction only.

| Variant | CPU-seconds per group and epoch |
| --- | --- |
| glibc allocator | 4.56, 3.84, 3.46 |
| glibc with high mmap and trim thresholds | 3.46, with retried uploads |
| glibc, four threads per runtime | 3.50, with retried uploads |
| mimalloc | 3.18 |
| mimalloc, four threads per runtime | 4.01, with retried uploads |
| mimalloc, four threads per runtime, freed pages kept for 30 s | 1.83 |

Half of the first profile was in the kernel, and its largest entry was zeroing new pages. mimalloc
alone was expected to remove that, and did not: it returns freed pages after one second, which is
shorter than the pause between epochs, and page faults were still 21% of the samples. An aggregator
now keeps them for an hour. With mimalloc, a gateway's peak resident memory rose from about 80 MB
to about 140 MB.

Three alternating runs of the old and the new binary, at load averages of 150 to 230, settled
nothing: five of the six missed deadlines or took over 20 s for an epoch, and CPU time was 2.2 to
3.8 s (old) against 3.4 to 6.6 s (new), retries included. The comparison needs an idle machine.

## Node loss

In the simulation (20 ms between groups, minimal layout, 3 and 4 nodes), one node failed at the
hello, during the circuit, at the report or while storing the body. From the last receipt to the
final entry took 0.38 to 1.45 s after a process crash, and 1.08 to 1.65 s after a power loss,
12 runs each.

On real processes, one node of every group was killed or stopped in every second epoch, on a
machine so loaded that evaluating 8 members took up to 8 s. No result was wrong, but 3 of 34 epochs
reached the vote deadline. A restarted node took its shards back at once, so an epoch that was still
open redid them a second time. Keeping a returning node out of the epochs that are already open
avoids that, and was added later: the roster has the epoch of each node's return.

A second run had 5 members, load average about 190, and a fault in every second epoch. Two or three
group leaders got the signal when they first logged the stage. All 17 epochs were published with
all members, and equal to the ground truth. Close to result, one run each; the epochs in between
took 1.05 to 2.00 s:

| Stage | SIGKILL | SIGSTOP |
| --- | --- | --- |
| Upload checked, not yet replicated | 1.61 s | 2.21 s |
| Accepted | 1.90 s | 1.95 s |
| First level | 1.93 s | 2.34 s |
| First shard evaluated | 2.11 s | 2.42 s |
