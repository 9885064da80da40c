# Transport

**Problem.** One port serves competing operators and members. Calls range from 100-byte Raft
heartbeats to 3.5 MB uploads, and an evaluation is 34 to 57 sequential rounds at 10 ms each way.

## Decisions

| Question | Chosen | Set aside, and why |
| --- | --- | --- |
| Who is the peer? | The party whose authority issued the certificate. The client compares that party, not a host name. | One consortium authority: its holder could issue any identity. Host names: rosters change at run time, and a name says nothing about the party. |
| Clock jumps | Validity starts two days before creation. | Ignoring validity: a certificate would never expire. |
| Session resumption | Off. | A resumed handshake skips the trust store, and connections are long-lived anyway. |
| Head-of-line blocking | A control, a bulk and a long-poll connection per peer. Messages are cut into 64 KiB frames, and the message with the fewest remaining bytes goes first. `TCP_NOTSENT_LOWAT` keeps the backlog out of the kernel, where nothing can overtake. | Whole length-delimited messages: a 100-byte gate message would wait 39 ms behind one 3.5 MB message at 90 MB/s (computed). |
| Silent peers | Heartbeats once a call has waited 750 ms, or a long poll was abandoned; the connection fails after four unanswered ones, 500 ms apart. Heartbeats are counted, not timed, so a paused process does not blame its peers. | Constant fast heartbeats: idle cost grows with members times nodes. Failover does not wait for this timeout; it follows the roster. |
| A party over its limits | Sizes and counts are refused with an error, before any allocation. Rates are enforced by pausing reads. | Pausing reads for in-flight limits: a handler that waits for a later call on the same connection would deadlock. |
| Unauthenticated connections | When 512 handshakes are pending, the source with the most loses its oldest. | A fixed limit per address: a local cluster or a NAT has many members behind one. |

These were decided by reasoning; the alternatives were not built or timed.

## Measured

In a profile of one group (40 members, three nodes, loopback), AES-GCM decryption was 1.2% of the
samples. Wake-ups and context switches (`finish_task_switch`, `_raw_spin_unlock_irqrestore`) were
about 10%. Encryption is not the cost that it was expected to be.

## Not tried at first

Both were taken up in [call-layer.md](call-layer.md).

- Connections idle for most of an epoch, so `net.ipv4.tcp_slow_start_after_idle` may add round
  trips on a wide-area link. Loopback cannot show this.
- Cancelling a partly sent request. An abandoned upload is still sent to its end.

## A second forwarder in each group

In 1 of 9,996 `mixed` seeds, a healthy member found no tunnel before the seal to its evaluators in two groups, each of which had half
of its links blocked. From reading: all three forwarders are then cut off too in one search of eight, which times out after 1.9 s.

| Option | Outcome |
| --- | --- |
| Ask a second node of a group whenever the first is silent for 200 ms | A faulty member made 246 such calls in an epoch, and exceeded its bound. |
| The same, only in the first search of an outage | Chosen. It adds at most three calls, and on paper one search in 57 fails. |
