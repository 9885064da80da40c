# Review of 0.4.0: privacy, and the evaluation with four groups

A model that had not written the code read it against promise P7 and the design for four groups. It simulated a prober for each suspicion about the flood rules and the large
layout. No cryptographer took part.

## What was read

| Area | What was checked | Finding |
| --- | --- | --- |
| Shares and folding | Each party's two components in all four triples; a fetch never returns the caller's missing component, or anything before the manifest | None |
| Triples and the spare's takeover | A peer's error ends only its triple; repeated attempts do not count as busy time; a faulty group alone cannot cause a loss of shares | None |
| Repeated evaluations | Fresh keys; density samples and residual hashes that do not depend on the triple | `PROTOCOL.md` lacked the argument, and bounded the attempts by 32 instead of 32 for each triple. Both are corrected. |
| Two of three voters restart | The term from the confirmed time, and the return of the third voter | None |
| The turn counter | Selective announcements, false turns and false delays of one group | None |
| The word-gate proof | Weights, the transcript, the term that masked sums move into the message, the extension field, the bound of 2^19 gates, and each verifier's view | None |
| The threshold test and the compact root | The fractions, and what each opening shows | None |
| Slots, batches, retries, certificates, the spare's upload, the outbox | Whether a size, a time or a decision reads the report | None beyond the documented lateness |
| Host roles, reflection ports, held votes, row selection | Whether an opened value or a cut shows more than the result | [The large layout](#the-large-layout) |
| Flood rules | Every comparison that ordinary traffic enters | [Four leaks](#the-flood-rules) |
| Own floods, receivers, trends, enrichment, logs and metrics | What leaves the gateway | The privacy page omitted that receivers learn a member's floods, and what the store keeps |

The evaluation departs from its design in two ways, both on purpose. A busy primary reports a delay 1 s before the deadline, not halfway to it, and the idle timeout is 2 to 4 s.
[The entry on four groups](four-group-evaluation.md) has the reasons.

## The flood rules

Release 0.3.0 had a baseline for each class of sender, and limits that did not depend on a baseline. The new rules had lost both properties, and the existing probers missed that,
because they all measured the threshold itself. The probers are in `detection/baseline_probers.rs`. Their rates are 0 to 80,000 SYNs a second.

| The prober measures | Error at first | Now | By guessing |
| --- | ---: | ---: | ---: |
| The rate, by the fall of a baseline that it has raised | 5,100 | 23,900 | 23,600 |
| The rate, by the decision that a flood is spoofed | 4,600 | [23,500](flood-detector.md#baselines-of-light-senders) | 23,600 |
| The rate, by its variation in the crowd rule | 15,800 | The same | 23,600 |
| The 1 to 30 busy name servers of a resolver, by the doubts that they cast | 0 | The same | 9.7 |

**The fall.** A baseline fell by at most an eighth of itself in 300 s, so that it outlasted a pause. The speed of the fall therefore showed the baseline. The fall now depends only on
the distance between the baseline and the traffic: the first 25,000 packets a second fall with the time constant, and the rest at an eighth of that speed.

| Option | Why not |
| --- | --- |
| No limit on the fall | A pause of 5 minutes would erase two thirds of any baseline. |
| A fixed limit | The baseline of a busy region would stay far above a daily decline, and hide floods. |

By calculation, small baselines now outlast a pause less well. After 5 minutes without traffic, one of 40,000 packets a second keeps about 16,000 instead of 35,000. After 30 minutes, one of
150,000 keeps about 3,000 instead of 71,000, so light senders that return at once can give an alert. The detection and surge tests pass unchanged.

**The two that remain** are expected failures. The noise on the threshold, 20,000 packets a second, is larger than the smallest crowd, so it cannot be added to that rule. A secret
number of doubts for each innocent sender would still show their count to a small factor. Neither was tried.

## The large layout

Its spare capacity is smaller than the default's, so its baselines are capped at half as many IPv4 sources, and a quarter as many IPv6 ones. Below the cap, a prober that fills a shard
only guesses. Members that the default layout protects can be above it. The [privacy page](../docs/concepts/privacy.md#to-a-reader-who-fills-a-members-sketch) has the errors, from
`measure_large_layout_probers`.

## Tests that were missing

- No test checked that a member's own flood stays with it. `privacy/views/own_floods.rs` now does so on real processes.
- With 40 members, the group that "flips gates" altered every message of the engine, so its attempts ended before any gate. The faulty group was also drawn at random, and could be the spare. A new test in
  `agreement.rs` lets a primary flip, delay or withhold only its gates, and asserts that it did.

## The last changes

The reviewer then read every change to the product after commit `ec810099`, and the tests that those changed.

| Change | Finding |
| --- | --- |
| A full slow scan window is discarded whole | None |
| Baselines of light senders | By reading, three kinds of ordinary traffic still lack one. The privacy page names them. |
| The crowd in a rejected warm-up, and the contacts' hashes | None |
| The bound on a seal's wait for certificates | None |
| The members' thread, load allowances and durable copies for 2,000 members | A node fixes its election timeout at its start. One that starts from an old configuration of few members keeps 0.4 s, beside heartbeats that are up to 0.3 s apart. This was not tested. |
| Unsynced shares, idle timers, packed nftables elements, and limits on frames, snapshots and templates | None |
| The generator's ping flood, whose packets grew to 128 bytes | The ground truth no longer covers ordinary pings, whose light senders the crowd rule can spare. |
| The checker's and the collector tests' new tolerances | Each is limited to its stated cause. |

The flood rules, the trends, the receivers, the output policies, and the nftables and RouterOS formats were also read for wrong answers, without a finding. The BIRD, MISP and CrowdSec formats were not read.
Of the enrichment, only its lack of network calls was checked.
