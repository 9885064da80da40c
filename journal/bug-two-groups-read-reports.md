# Two groups together read every report (open, not attempted)

- **Found by** the developers: it is the price of [replicated sharing](sharing.md#choice).
- **It does not follow from having three parties.** With three additive components, one at each group, two groups would learn nothing. But without an honest majority,
  no AND gate can be computed from shared keys alone. Each needs oblivious transfer or homomorphic encryption, and each input an authentication tag.
- **Why it stays.** That replaces the sharing, the circuits' engine and its proofs. The IPv4 roots alone have 39 gates for each of 14,680,064 cells with 40 members, or 573M an
  epoch. By calculation, the reference cluster, with [links of 0.7 Gbit/s](linear-merge.md#modelled-latency), then has 98 bits and 0.56 µs for a gate, if a group uses all its links and cores for the whole epoch. An authenticated triple from
  ordinary OT extension takes several 128-bit strings to each peer, which is over that budget, and over the 280 bits of 2 Gbit/s. Triples from silent OT send far less; whether they fit the CPU time was not measured.
- **Five groups** with an honest majority would need no such triples, and withstand two. That takes two more operators, and replaces the sharing, proofs and quorums too.
- **So** it is a choice of design, and not shown to be unavoidable.
- **Test,** expected to fail: `two_groups_cannot_read_a_report`.
- **Checked** by an independent model: the figures are right, and so is the conclusion. A fix is possible, so this is an open bug without an attempt.
