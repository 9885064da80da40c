# Two groups together read every report (open, not attempted)

- **Found by** the developers: it is the price of [replicated sharing](../sharing.md#choice).
- **Test:** `any_two_groups_read_a_report`.

## No promise forces it

It would be unavoidable if two groups had to finish an epoch without the third. They could then evaluate a member's shares beside two sketches of their own that vote for everything.
But P1 wants a submission in every group, and P6 lets an epoch fail when one group is down, as it does today. P2 to P5 hold for any sharing. Only P8 and the cost targets stand against a fix, and they depend on the hardware.
**So it is a choice of design, and not unavoidable.**

## What a fix takes

| Part | Today | With three additive components, one at each group |
| --- | --- | --- |
| Upload | Each group gets two components. | Each gets one, which halves the upload. The wire format and the share files change. |
| Inputs | The second holder of a component checks the first. | Each bit that the circuit reads needs an authentication tag. |
| AND gates | One bit, from shared keys | An authenticated triple, from oblivious transfer (OT) or homomorphic encryption |
| Proofs and the linear merge | They assume two honest parties. | Replaced, and with them nearly all of `sodalis-mpc` |
| A lost component | Another group supplies it. | The gateway resends it, or the epoch fails. |
| Ledger and handover | Two groups fail an epoch, or sign for a successor of the third. | They must not be able to make the successor their own. |

The IPv4 roots alone have 39 gates for each of 14,680,064 cells with 40 members, or 573M an epoch. By calculation, the reference cluster, with
[links of 0.7 Gbit/s](../linear-merge.md#modelled-latency), then has 98 bits and 0.56 µs for a gate, if a group uses all its links and cores for the whole epoch. An authenticated triple from
ordinary OT extension takes several 128-bit strings to each peer, which is over that budget, and over the 280 bits of 2 Gbit/s. Triples from silent OT send far less. But three bits, authenticated to and by two peers, in
buckets of three, are 36 OTs at each group, which leaves 15 ns for each and nothing for the rest. Today a group takes 0.5 to 0.6 of its 320 CPU-seconds for all circuits. Silent OT was not measured.

**Five groups** with an honest majority would need no such triples, and withstand two. That takes two more operators, and replaces the sharing, proofs and quorums too.

## What no fix removes

An operator may also be a member. If every group must hold a submission, two such groups can refuse those of all but three other members, and P4 still publishes five contributors.
Their [two sweeps](sweep-exposes-sources.md), of 9 or more epochs, release every steady IPv4 /24 that one of the three reports. Other triples in later epochs tell whose they are.
For two operators that are members, a fix therefore turns a silent reading of whole reports into a slow one of steady sources, which the contributor lists show. It does hide
sources that change, and IPv6 outside known prefixes. Operators that are not members would be left with probes.

An independent model checked the gate count, the budget and the conclusion. Another checked the table, the 36 OTs and the last section, by calculation. It corrected that section, which
had P1 exclude unacknowledged submissions, and claimed the slow reading for whole reports and any two operators.
