# Review of the leak fixes and the last changes of 0.2.0

**This is a language model's review**, in about an hour, by a model that wrote none of the reviewed code. It is no audit. It covers the changes after `2e8d665`, up to `56be18c`. A finding without a figure was read, not reproduced.

## Findings

Errors are root mean square errors of a simulated prober, with production weights and default settings. The detector's probers use 1/256 of the memory and traffic.

| Finding | Error; by guessing | Status |
| --- | --- | --- |
| A prober fills the sketch twice, once including the sources or ports that results list. Those that the member also reports take no further row, so the difference is its count. | IPv4 50; 173. IPv6 16; 72. Ports 28; 72. | **Open**, and [documented](spare-capacity.md) as an exception to P7 |
| A change of the shard count emptied every member's baselines at a public epoch | | Fixed |
| Raising a baseline was measured only at a gateway 60 days old. At one of a day it takes 10 days. | | **Open**, and documented |
| A prober fills the table of used space, and counts the room that expiring HTTPS clients leave | 3,200; 135,000 | [Mitigated](detector-limits.md#a-constant-secret-limit-was-not-enough). Repeated fills average out the new noise, which was not measured. |
| Bursts at the start of one epoch and the end of another gave the ordinary bare ACKs | 30,000; 300,000 | Fixed below the limit on rows |
| The stated capacity of that table did not hold for port 443 | | Restated |
| Data without a template removed votes unmarked, from 10 minutes after a collector's start | | [Marked](window-gaps.md). A forged flow datagram can now set a window gap. |
| Staggering left a late upload on a slow link no time for its transfer | | Fixed |

The three reproduced probers have one form: **they reach a limit once with the member's traffic, and once without it.** A constant secret, or a baseline, cancels in the difference. Ask of every limit whether a sender can make the ordinary entries expire, overlap, or arrive later. A partial outage, or a spoofed flood that raises the noise floors, should remove a member's votes from under its baseline in the same way. Neither was measured.

So the requirement that a member's counts stay hidden from a prober is not met.

## Read without a finding

| Question | Answer |
| --- | --- |
| Do the sketch's tests use production weights? | They use the detector's 60 a record, and the default layout. Most of their members are steady, and below the baseline's cap. With 32 or 64 shards the cap is below the largest of them. |
| Is a vote or row lost within the stated capacities? | A limit returns before it reads any secret, and the spare capacity is never negative. |
| Does the fixed rotation help a prober? | A member could always compute the shards. An outsider can now learn them, and fill one shard with a sixteenth of the probes. A shard that is over capacity stays so. |
| Can one group set or clear a gap? | The header's id covers it, and the manifest needs two equal seals. |
| Does a mark depend on traffic? | Only whether a socket or queue overflowed during an outage, and whether data lacked its template. |
| Can one group move a gateway's clock? | Only with a second fault: an honest clock that is wrong. By up to 0.6 s if the wall clock is wrong by 0.4 to 1 s, which moves records unmarked. Further if its first sample guesses that wall clock. |
| Can an outsider depose a leader? | A handover is a call within the group, and a crash needs the reports of a majority. |
| Do slots or sizes depend on traffic? | The stagger follows from the configuration and the member's index. |
| Does a receipt keep its meaning? | Its conditions are unchanged. `is_accepted` only lengthens a poll's timeout at that group. |
| Is a row read without its presence bit? | Each step that opens attributes or children applies it first. Bands use the votes alone. |
| Do nested branches reuse a key, or skip a proof? | Each derives its keys from its parent's, and verifies the gates that it inherits. |
| Do the bounds of the word proofs hold? | The weights are the same sums. The widest layer now has 15 sets of 16,384 gates, below the specified 2^18. The polynomial, coin and locators are unchanged, and so is the miss probability. |
| Are the new kernels tested? | Both look-up kernels and the portable one equal a bitwise reference, where the processor has them. The keystream is a library's, and equals another library's. |

No new kind of circuit message was added. `no_altered_message_of_nested_branches_changes_the_findings` applies seven faults to each message of four descents with 226 members, one for each way of opening the sources. No honest party had wrong findings.

## Not checked

- No prober ran against a cluster, or with the generator's traffic. No fault sequence ran on real processes.
- The chosen-source and long-run figures of `spare-capacity.md`, and the vote lifetime's reader, were not repeated.
- The choice of slow nodes and weights was read only for outside influence. The blocklist's replay, backups and the heap reserve were not reviewed.
- No timing side channel was measured, and there is still no simulation proof.
