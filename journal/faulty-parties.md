# Testing faulty parties

## Problem

The product must withstand a faulty group and a faulty member, and must contain no switch that makes it faulty. The unit tests of `sodalis-mpc` alter single messages, but do not show that a running cluster wires those checks to a vote, or that nothing leaves a node after one fails. The tests are in `crates/sodalis/tests/privacy`.

## The faulty group

Groups a and b and the verifying gateway are processes. Group c's three nodes run in the test process on the same keys, disks and ports, behind a proxy that records requests and alters messages.

| Option | Outcome |
| --- | --- |
| Alter the node's engine messages in the proxy | Rejected on paper. The node's own checks then fail, it votes to abort, and the epoch fails whether or not an honest group noticed. It also cannot evaluate an altered share, because it checks commitments on every read. |
| Divert one shard, and run `evaluate_shard` in the test | Chosen. The test picks the inputs and ignores its own errors, so only an honest group can abort. |
| The system clock | Rejected on paper for all but the gateway's own behaviour: under load, members miss the seal, and every assertion needs a retry loop. |
| The logical clock | Chosen. No deadline passes, so an epoch fails only for the planted fault. |

Group c receives group a's openings and the digests of group b's, so the proxy counts exactly what the honest groups open.

## Removing each check

One temporary build skipped each check under an environment variable, in all three groups. With none skipped, the gate test passed on that build. Every removal failed its test. "Second check" marks those where the epoch was still safe, and the test failed only because another check caught the fault.

| Removed | Test | How it failed |
| --- | --- | --- |
| The whole proof check | `an_altered_gate_or_proof_…`, `a_consistently_altered_share_…` | Group a sent openings after a wrong gate |
| The proof's final equation | The same two | Group a sent an opening too many |
| The comparison of challenges | `an_altered_gate_or_proof_…` | Second check: the final equation |
| The opening's digest | `an_altered_opening_…` | Second check: group b accepted a wrong density bit, and its next message had an unexpected kind |
| The session's context digest | `an_evaluation_for_another_manifest_…` | Second check: the proof |
| The commitment of a component | `shares_altered_on_disk_…` | The epoch failed instead of being published |
| | `an_altered_component_…` | Second check: the proof |
| | `components_that_do_not_match_…` | The wrong component got a receipt |
| Two of three seals, raised to three | `a_seal_cannot_drop_…` | The epoch failed instead of being published |
| Two of three seals, lowered to one | `a_seal_cannot_add_…` | The same |
| The manifest hash in a hello | `different_manifests_…` | Second check: the evaluation failed its verification |
| Failing an epoch on differing votes | `an_altered_vote_…` | The epoch was published |
| The signature of a seal, a vote or an approval, each alone | `a_statement_without_…` | The forgery was accepted |
| A statement's epoch and group | The same | A replayed vote was accepted |
| An entry's signature count, or its signatures | `an_entry_that_only_one_group_signed_…` | The gateway served the forged entry |
| The gateway's comparison with its receipts | `a_valid_entry_that_omits_…` | No alarm |
| The density check | `all_ones_and_random_bytes_…` | A host with two reporters was released |
| The submission id in a verdict | `different_submissions_…` | A second submission was acknowledged |
| The submitting member's certificate | `a_submission_of_another_…` | m07 got a receipt for m06 |
| The header's signature | The same | Second check: the commitment |
| A component's size | The same | Second check: its format |
| The limits for each party | `a_member_beyond_its_limits_…` | No request was refused |
| The router's authorization | `each_method_admits_…` | A member reached `evaluation.deliver.v1` |
| The manifest check of a fetch | `a_group_fetches_only_…` | A fetch for a non-contributor was not refused |
| Serving only the common component | The same | Both components were served |
| Deleting shares, or the outbox | `a_group_stores_two_…`, `a_gateway_deletes_…` | The files stayed |
| File mode 0600 | `a_gateway_deletes_…` | `entries.redb` had mode 0644 |
| Random seeds | `received_bytes_…` | The three honest members were reported too |
| Fresh gate masks for each chunk | The same | Group b was reported |
| Waiting for the upload offset | `gateways_upload_…` | The median upload came 36 ms after the close, not 300 ms |

At first, three of the four runs without the final equation failed only by a timeout. That shows that the test notices something, not that it notices an opening. The test now counts openings while it waits. The first altered component also had its last bit flipped, and without the commitment check that epoch was still published. It now has a root cell flipped.

## Comparing views

The quiet input has three members that report two hosts. In the busy input, all six report those and 20 more each, every one shared with one other member.

| Part of the view | Test | Planted leak | False alarm |
| --- | --- | --- | --- |
| Attachment sizes, by sender and position | Equal in 8 epochs | A request padded by the number of hosts | None |
| Seeds, salts, explicit components, the sum of a group's two components, keys, gates, proofs and reports | Bias of 8 standard deviations, or a repeated 16-byte block | Cancelling, reused and biased seeds | Below 3e-14 for each of under 200 streams |
| Every metric, log word and directory size of every node | 25 epochs of each input in random order; all values of one input above all of the other | The padded request, in a byte counter | Below 1.6e-10 |

Equality is useless for logs and metrics, because elections and durations vary with load. The random order makes the bound hold whatever the load does. The price is power: that test finds only a leak that exceeds the noise in every epoch. The randomness test likewise misses a correlation that leaves no bias and no repeated block. The planted leaks run in the same epochs as the honest members, and each test must report exactly them.

The first version ran the 50 epochs once for each group, and took about 60 s each time. Its inputs were also wrong: hosts with two reporters each shared a /28, which six members then reported, so the results differed. The tests assert equal results, and caught that.

## What the tests found

They found no fault in the product. Two gaps known from reading were closed: core dumps outside systemd, and keys left in freed `Setup` messages.

A group that sends one honest group an altered vote can make it sign `failed` while the other signs `published`. Neither entry is then valid without the faulty group's signature, so the ledger stalls until it signs or is replaced. This follows from the rules; the test's faulty group signs, so the stall itself is not exercised.

The 25 tests took 105 s on two cores of a machine with a load average above 100.

## Budgets against a faulty peer

Each other group or member also gets at most half the time of a node's I/O threads. In turn, a gateway spends at most 50 ms of CPU time at once, and then a quarter of one core, on its connections to one group and on decoding and hashing that group's responses. So a group cannot keep it from building its sketch. It can still use about 170 ms before the upload, plus one step that cannot be suspended, such as freeing a false result body, and so make a sketch late that was near the limit.
