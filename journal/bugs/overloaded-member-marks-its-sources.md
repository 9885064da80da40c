# A result showed which sources an overloaded member had reported

**Fixed in part.** A sender with scattered addresses still names the sources that are in their first result.

- **Found by** an independent model that tested privacy. It scanned one member from 20,000 /48s of one /32. The member dropped rows, and the sources that it had
  reported showed `min_packets: 0` and no hosts. In the large layout they vanished, with `truncated: false`.
- **Cause:** beyond a capacity, all sources competed by weight or by the ring, whoever had caused the overload. A source with three reporters needs the rows of all three.
- **Why no rule closes it:** a member cannot tell scattered new sources of a prober from real ones, so it drops some real ones, and a source with exactly three votes then differs in the result.
  Only a design in which rows follow the opened root would avoid that, at the price of a second upload in each epoch.

## Attempts

The figures are the sources that the reader names, of the member's 129, for IPv4 in the default and the large layout, and then for IPv6. The reader knows the true list, so it
also stands for one that compares epochs.

| Attempt | Consecutive sender, new scanners | Scattered sender, released scanners | Scattered sender, new scanners |
| --- | --- | --- | --- |
| 0.4.0 | 82, 129, 105, 129 | 81, 129, 129, 129 | 81, 129, 129, 129 |
| 1. Weights fall in crowded networks | 0, 0, 0, 0 | As in the next column | 84, 129, 129, 129 |
| 2. Also, released prefixes weigh 4,096 times more | 0, 0, 0, 0 | 0, 0, 0, 129 | 84, 129, 129, 129 |

Both are in the product. The first version of attempt 1 also counted the IPv6 /24s, which have repeated votes. A child ranks no higher than its parent, so the sender's
20,000 votes lowered every source under its /24, and the reader still named 105.

An independent model that tested the fix found a regression: in the large layout, it named 37% of 70,000 bots in 30 epochs, against 97% before. The vote cut had rotated only through its
fresh ties, and now the released bots and the sparser networks won it in every epoch. So the adjustment pauses while the latest result shows that real sources overload several members.
Any sender could cause that pause, so it now [covers only the IPv4 networks](outbreak-pauses-overload-protection.md).
The same model cancelled a released source's factor by forging the other /24s of its /12. Only released neighbours count against a released prefix now, and the tests' sender does the same.

In the large layout, a shard has 768 IPv6 rows. The sender's /32s and /40s take three quarters, and the /48s get 96, which is fewer than the scanners of one weight class.
The reservation of rows for lower levels would have to follow the weights. That is not tried yet.

These were rejected without a build:

- **Dropping the vote with the row, or releasing no source without rows.** The source then vanishes, which a comparison of two epochs shows as well, and an attacker is missed.
- **Counting a missing row as a vote for every host.** A host would be released with two reporters.
- **Cutting all members' rows where the most overloaded one does.** One member could then hide every host.
- **A tier before the ring, or a quota of the heaviest votes in each network.** The spare capacity follows a baseline for each weight class, and neither has one. A prober would read
  the member's count from the difference of two cuts. A change of the weights stays within the analysis of [spare capacity](../spare-capacity.md).

## Cost

- The adjustment took 0.9 ms for 4,000 sources, and 100 ms on one thread for a million, beside 160 ms for their sketch, on a loaded machine. That was before it handled runs of one network together.
  The gateway also copies the report, which has about 56 MB then. Both end with an outbreak's first result.
- Under overload, a source in a crowded network that no recent result has released ranks lower than before.
- Two new side channels are on the privacy page. No prober was built for them.

## Tests

`overloaded_member.rs` in `sodalis-mpc` runs each reader with and without the adjustment. Two of its tests are expected failures.
