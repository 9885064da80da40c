# Review of the streamed protocol

**This is a language model's review**, in under an hour, by a model that wrote none of the reviewed code. It is no audit. Its own fixes have had no second review. A finding without a test was read, not reproduced.

## Fixed or mitigated

| Finding | Change | Test |
| --- | --- | --- |
| **Two valid entries for one epoch.** A replaced group that was still running took its own handover for its inheritance, and signed an abort vote under its original key, even after signing the result. One faulty group could show that vote as the evidence on which a successor signs a failure. The test reproduces the vote. | Only a successor's key signs for inherited epochs | `replaced_group_that_still_runs_never_votes_against_the_result_that_it_signed` |
| A scan window lacks records for ten minutes after a fault, but only one epoch was marked | A signed [window gap](window-gaps.md) | `fault_is_a_window_gap_for_the_scan_window_and_the_vote_lifetime` |
| The window was saved 1 s after the nominal close, so a close that took longer stayed unsaved for an epoch | The save follows the report | `late_close_is_saved_without_waiting_for_the_next_epoch` |
| A full table gave a member's row count | [Spare capacity](spare-capacity.md) | `probers_count_the_sources_only_without_secret_limits` |
| The group that signs last could withhold a version, and later serve it to a node with an empty or old disk. No stored entry contradicted it, and the node could not verify the real ledger afterwards | A started version from one other group needs a current ledger | `one_group_cannot_give_a_withheld_version_to_a_node_whose_ledger_is_behind` |
| Operators who signed two proposals with one number let the last signer fork the configuration | `sign` records each fingerprint, and refuses a second. `--abandon` overrides it: an operator that refuses the first proposal cannot be told from one that withholds it. | `operator_signs_only_one_proposal_for_a_version_unless_it_abandons_the_first` |
| With the honest groups' clocks over 1 s apart, the third could move a chosen gateway's median between them, so that it abstained or was late | [The wall clock breaks the tie](#two-honest-clocks-that-differ) | `false_times_between_two_honest_clocks_cause_neither_an_abstention_nor_a_late_upload` |

### Two honest clocks that differ

| Option | Outcome |
| --- | --- |
| Slew instead of stepping | No abstention, but the third group still makes a gateway late |
| Keep the time while one group confirms it | A faulty group can keep a suspended or drifting host on a wrong time |
| The wall clock as a fourth vote | A faulty group that guesses a wrong wall clock can step that gateway at will |
| The wall clock limits a move away from it while one group confirms it, and causes a step only with a group's first sample | Chosen |

It still takes two faults: a gateway whose own wall clock is wrong, and a faulty group that follows or guesses it. The skew metric compares with the median, so it shows that gateway.

## Checked, with one faulty group

| Area | Conclusion | Tests with a faulty group |
| --- | --- | --- |
| Slots, filler, late slot, abstention | A ready part never causes a send. Filler and real shards share the uploader and its retries. | `late_sketches.rs` has honest groups only |
| Rosters and placement | A group's roster routes only its own components, to peers with its certificate. Speeds are measured within a group. | Added: `gateway/faulty_group.rs` |
| Flow control | Pacers and quotas are per party | Added: held shards, in the simulator. Quotas: `tls/tests.rs` |
| Tunnels | A forwarder sees ciphertext, and the direct path is tried too | `paths.rs`, `tls/tests/tunnels.rs` |
| Share recovery | The caller's identity selects the component, under a committed manifest | `storage.rs`, `authorization.rs` |
| Stragglers, `SealWithManifest` | An abort makes no straggler, and another seal ends a wait only in the record that includes the member | `sealing.rs` |
| Partial flags, abbreviated records | A flag needs two seals. Abbreviations refer only to write-once state. | The model check. Added: `faulty_seal_neither_sets_nor_clears_a_partial_flag` |
| Receipts | An acceptance needs fsyncs on two nodes, or a committed entry that counts the submission, whose body was on two disks before the vote. Dead nodes do not lower the two; a roster of one node does. | `storage.rs` |
| Versions | Adoption verifies the affected stored entries, under the locks that appends take. A result names its configuration, and a group signs one entry an epoch under any history. | `versions/tests.rs` |

With these fixes, I found no way for one group to set a flag, obtain a third component or make two entries valid. It can exclude a member only by the documented flooding, or as below.

## Open

1. **Two histories can govern a started epoch, without two outcomes.** A faulty group withholds a signed version and its own signature of an entry. It gives one honest group the entry, and the other the version. Each then refuses what the other has, until a later version cancels the withheld one. A faulty group can stall the ledger anyway. [Since fixed](bugs/withheld-version-splits-groups.md).
2. The [limit on transmissions](seed-failures.md#resending-a-shard) counts only the first of consecutive connection errors. A group that reads a shard and resets the connection gets it again after at most 640 ms, within its own pacer, until the epoch ends.
3. A forwarder charges a tunnel's responses to the target. A faulty caller can use up that target's tunnel rate at one forwarder, which matters only to parties that need a tunnel.
4. A gateway whose wall clock is wrong can be [moved by one faulty group](#two-honest-clocks-that-differ). `--abandon` [no longer forks](bugs/abandon-forks-history.md) the configuration.
5. A prober can estimate a member's counts. [A later review](leak-review.md) has the open cases, and [detector-limits.md](detector-limits.md) what became of the detector's limits that this one named.
6. A gateway and every running collector that lose their disks miss a stopped collector [unmarked](window-gaps.md#a-lost-list-of-collectors), unless `expected_collectors` names it.

## Not checked

The circuits, proofs, early root gates and density check; Raft; TLS framing and certificates; the collector's sockets; the detector's shrinking and scan rule. No timing was measured.
