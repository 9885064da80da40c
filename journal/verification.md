# Verifying the AND gates

The problem: a malicious group can flip gates and open cells below the threshold, so every gate needs a proof. The IPv4 root has 572M gates at 40 members, with a target of 0.35 CPU-seconds per party. The starting design's prototype took 0.54. Groups are 10 ms apart, and a descent opens up to 7 times. `docs/internals/verification.md` has the protocol as built.

## Rounds

The starting design took `d + 6` rounds for a circuit of depth `d`: nonces, gates, proof, report, accept, open, confirm. The engine takes `d + 2`, which a test checks with a logical clock. Over 7 openings, that is 22 rounds or 220 ms fewer, since the nonces were exchanged only once.

| Removed | Why it is not needed |
| --- | --- |
| Nonce exchange | The mask that hides party i's message is known to i and i+1, and protects only those messages. So i can choose the key alone and send it with its first gates. The design also added `m_i` to the message, but the receiver knows it, so both holders now add it locally. |
| Proof round | The prover knows its whole statement when it sends the last layer, so the proof goes with it. |
| Accept round | In the design only the right verifier learned the verdict. Now both verifiers send a report and both check. The extra report is masked like the first. |
| Confirmation | The opening's digest already makes an output right or an error. Agreement on the outcome is the job of the ledger's votes. A confirmation cannot give it, because a malicious party can confirm to one peer only. |

Letting the prover choose its keys had one catch. It could fix a transcript first and then search for a right key whose pads make it pass. The transcript therefore starts from a commitment to that key, and the verifiers compare the commitment.

The design's check `e ≠ 0` is gone. It protects the prover's values, and an honest prover's `e` is a hash output.

Not built: opening in the round of the reports, with the component encrypted under a key that both verifiers derive only if their views agree. It saves one more round a level. But an honest party would send its component before knowing the verdict, which is too subtle for a protocol that no cryptographer has reviewed.

Low-depth variants of the threshold circuit were planned and dropped. "At least 3 of 40" has algebraic degree 40, so 6 layers of two-input gates is already the minimum. An exact density check on 4,096 samples needs 12 for the same reason.

## Arithmetic

These changes were made together, before the first measurement, so their gains are operation counts and not timings.

| Change | Prototype | Now |
| --- | --- | --- |
| Prove `(x_i + x_{i+1})(y_i + y_{i+1})` in place of the two cross terms | 2 products a gate | 1, which halves the prover |
| Extension to 64 more points as a Karatsuba-style convolution | 512 matrix applications a block | 216 |
| Weights folded into the linear maps, and lanes folded last | 1 field multiplication a word | 1 for 8 words |
| AVX2 products in GF(2^8) share their reductions | 64 doublings for 8 products | 14 |
| Batches of any number of groups | padded to a power of two | padded to 32,768 gates |

The threshold circuit also became simpler. Adding the constant `2^m - k` and ORing the overflow carries works for every `k`, and gives the special-case circuit's `n - 1` gates for `k = 3`.

## Roofline

Best-case throughput measured on the Zen 5 machine: 0.156 ns a 512-bit GFNI instruction, 0.618 ns a carry-less multiplication of either width, 0.079 ns an AVX2 shuffle or XOR, BLAKE3 7.6 GB/s, AES-GCM 15.1 GB/s, AES-CTR 9.4 GB/s. The root has 17,472 groups.

| Per party | AVX-512 | AVX2 |
| --- | --- | --- |
| Byte arithmetic, a group | 13,632 instructions: 0.037 s | about 134,000: 0.185 s |
| Carry-less multiplications, a group | 2,430: 0.026 s | 9,720: 0.105 s |
| Hashing 143 MB | 0.019 s | 0.019 s |
| 215 MB of masks | 0.014 s | 0.014 s |
| Total | 0.10 s | 0.32 s |

The fastest AVX-512 run, of a nearly final version, took 0.20 s. Most of the gap is memory. To keep a 10 ms link busy, a whole shard must be in flight, at about 6 bits a gate or 27 MB, and that does not fit in cache. In a profile, zeroing, copying and the loops that first touch those buffers took about 40% of the time.

## Measured changes

The machine was heavily shared: one binary took from 0.21 to 0.50 s within a minute, and alternating runs could not resolve 10%. So the versions ran at the same time, pinned to one core, on five cores. Each figure is the median CPU-seconds of one such comparison, and a pair of figures is two comparisons. Rows are not comparable with each other.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Software prefetch of the next group | 0.298, 0.469 | 0.269, 0.450 | yes |
| Masks from AES-GCM's VAES code in place of AES-CTR | 0.269, 0.450 | 0.231, 0.403 | yes |
| Chunks of 2^22 gates in place of 2^23 | 0.298, 0.469 | 0.265, 0.442 | yes, though after the two changes above it gained nothing (0.485, 0.489) |
| Chunks of 2^21 gates | 0.298, 0.469 | 0.331, 0.507 | no |
| mimalloc in place of glibc, first two shards of a new process | 0.167 | 0.091 | yes |
| mimalloc, all 16 shards | 0.316, 0.399 | 0.303, 0.461 | no gain once the heap is warm |
| Append to the buffers in place of zeroing them first, glibc | 0.316 | 0.591 | no |
| The same, mimalloc | 0.508 | 0.489 | no: 4% for a second kind of buffer |
| Multiplication by a constant with 4 carry-less products in place of 5 (Winograd) | 0.508; AVX2 0.980 | 0.509; AVX2 1.047 | no |
| Other loop order in the extension, against AVX2 register spills | 0.509; AVX2 1.047 | 0.509; AVX2 0.994 | no: within the noise |
| Batches of 32 groups, to fit the L2 cache | 0.509 | 0.517 | no |
| Evaluate each chunk again for the proof and for the verification, in place of storing its operands | 0.601 | 0.692 | no |
| Minimum chunk width of 32 words in place of 128, 5,000 inputs | 0.442 | 0.461 | yes: a quarter of the memory for wide circuits |
| Minimum chunk width of 16 words | 0.442 | 0.501 | no |

Wrong guesses:

- I expected the proof to dominate. After the arithmetic changes it was about 40% of the time.
- I expected skipping the zeroing to be a plain gain. With glibc it nearly doubled the time, and the profile showed more page faults. The allocator mattered more than any kernel change.
- I expected the sumcheck to be limited by carry-less multiplications. Removing a fifth of those in the fold changed nothing.

Not built: a kernel for 256-bit VPCLMULQDQ without AVX-512, as on Zen 3. It would take 0.05 s off the AVX2 roofline.

Against the prototype, alternately, five times each:

| CPU-seconds per party | Prototype | Engine |
| --- | --- | --- |
| AVX-512 | 0.80, 0.86, 0.77, 0.73, 0.66 | 0.42, 0.43, 0.40, 0.32, 0.31 |
| AVX2 | 2.09, 2.20, 2.05, 1.80, 2.07 | 1.22, 1.25, 1.16, 1.05, 0.87 |
| AVX-512, second series | 0.67, 0.80, 0.72, 0.73, 0.75 | 0.38, 0.35, 0.38, 0.42, 0.40 |
| AVX2, second series | 1.78, 1.96, 1.79, 1.97, 2.21 | 1.24, 0.77, 0.89, 1.17, 1.14 |

The engine takes about half the prototype's time, but its median of 0.39 misses the target of 0.35 on this loaded machine. It has not been timed on an idle one. The prototype ran well above its recorded 0.54 here. It also hashes its inputs, about 6% of its time, which the product does elsewhere.

## Removing each check

Each check was disabled in turn in a copy of the crate, and the unit tests were run. All 26 mutations failed at least one test. One failing test is listed for each.

| Removed | Failing test |
| --- | --- |
| The final equation | `both_verifiers_reject_a_flipped_gate_with_an_honest_proof` |
| The left verifier's check | the same |
| The right verifier's check | the same |
| The equations of batches after the first | the same |
| Comparison of the transcript digests | `a_flipped_bit_in_any_message_is_detected` |
| The key commitment in the report | the same |
| The gate digest in the transcript | the same |
| The proof messages in the transcript | the same |
| Comparison of the opening with its digest | the same |
| The key commitment in the transcript | `challenges_depend_on_every_input_of_the_transcript` |
| Comparison of the contexts | `different_contexts_abort_before_any_opening` |
| The kind check | `a_wrong_length_or_kind_is_rejected` |
| The length check | the same |
| Refusal to continue after an error | `a_closed_channel_is_retryable_and_ends_the_session` |
| Clearing the bits past the last cell | `cells_past_the_count_are_not_in_any_opening` |
| Gate masks | `views_are_uniform_for_different_inputs_with_equal_output` |
| A separate mask stream for each layer | the same |
| Separate keys for each chunk | the same |
| Separate keys for each level | the same |
| Proof pads | the same |
| Final masks | the same |
| The salt | the same |
| Separate final masks for each batch | `no_pad_or_mask_is_used_twice` |
| Random session keys | `every_session_has_fresh_keys` |
| The group weights | `two_wrong_products_do_not_cancel` |
| The window | `unverified_gates_stay_within_the_window` |

Several of the transcript mutations fail only because the test expects a particular error. No test forges a proof against the weakened transcript.

The view test holds the observer's components and keys constant. With random shares and keys, a mask that the observer knows would still look uniform. Its first version reported 64 biased bits. That was no leak: the opening is a function of the last gate message and the result, so the test now leaves it out.

## Wide gates

On separate machines the evaluation was the largest stage, with 34 rounds for IPv4 and 57 for IPv6. The section on rounds above calls 6 layers the minimum. That holds for two-input gates only, and four of the six are an OR of ten bits. Opening a gate's inputs under one-time pads allows any fan-in in a round, and leaves nothing to prove in it.

`descent typical 40 4241`; rounds and bytes are deterministic.

| Change | IPv4 rounds | IPv6 rounds | MB a group |
| --- | ---: | ---: | ---: |
| Before | 34 | 57 | 93.0 |
| Wide gates for the OR, the first in the round of the reports; 2,048 density samples in place of 4,096 | 25 | 40 | 94.8 |
| The last adders merged into the wide gates, in levels under 2^20 votes | 22 | 40; 35 in 4 or 8 shards | 96.9; 99.6 in 8 |

The smaller window below adds one IPv6 round, during the root's transfer. The aims of 20 and 30 are missed. IPv4 now takes 11 for the density check and the two openings, 6 for the /24s and 5 for the /28s. One IPv6 shard takes 10, and then 6 for each level and 7 for the /48s.

In an outbreak the levels are too large for 28% more bits. One three-input wide gate at the end took IPv4 from 59 to 52 rounds, for 12 MB on 308 (seed 7).

Considered and not built:

| Option | Gain | Why not |
| --- | --- | --- |
| Open a padded product in the round of its gate, and compare the hash a round later | A round a level | A cheater can then give the honest parties different values. The next hash that it receives depends on the pad component that it lacks, so it can test guesses. Keying the hash seems to repair two stages but not three. |
| Open the OR as a random permutation of each holder's sum | Several rounds | A sender can shift its value and test the count against a guess, by whether the descent continues. |
| Test blocks of root cells with BCH syndromes and inner-product gates | About 11 bits a cell in place of 39 | We estimated 30,000 local XORs a cell, and it needs another proof. |
| More cores for a shard | Small in ordinary traffic | An IPv4 shard computes for about 50 ms and transfers for 110, and the two now overlap. An outbreak's shard computes for 250 ms, so it would gain. |

## Segments and kernels

Each chunk used to have its own messages and one proof at its end, so all proofs of a root waited until its last layer. Layers of many chunks now share a message, and a proof follows every 2^21 gates. The IPv4 shards' messages fell from 3,600 to 1,660; with the later changes there are 1,836.

The root benchmark, in CPU-seconds per party, on an idle Zen 3 machine. The versions ran alternately, three times. Rows 4 to 8 each change one thing in row 3.

| | Version | Runs | Kept |
| --- | --- | --- | --- |
| 1 | Before, `f083e22` | 0.758, 0.825, 0.805 | |
| 2 | Segments, reused vectors, and an adder's XOR in the round of its gate (`f221bb8`) | 0.748, 0.764, 0.713 | |
| 3 | The same with 256-bit VPCLMULQDQ | 0.686, 0.694, 0.656 | Yes |
| 4 | Without reused vectors | 0.666, 0.630, 0.656 | Yes: the reuse was removed |
| 5 | Without that and without the early XOR | 0.640, 0.704, 0.680 | No: within the noise, but the XOR frees registers |
| 6 | A window of 2^25 gates in place of 3·2^25 | 0.628, 0.633, 0.677 | Yes |
| 7 | Chunks of 2^19 gates | 0.683, 0.708, 0.620 | No |
| 8 | Segments of 2^20 gates | 0.657, 0.666, 0.675 | No: more messages |

The later changes ran on the loaded Zen 5 machine, both versions at once on one core.

| Change | Before | After |
| --- | --- | --- |
| Bit-sliced products in GF(2^8), `avx2-vpclmul`, a quarter of the root, one comparison | 0.273 | 0.239 |
| The same restructured loop, `avx512` | 0.117 | 0.117 |
| Chunks of at least 128 words in place of 32, two IPv4 shards of 400 members | 0.432, 0.440, 0.394 | 0.369, 0.398, 0.349 |
| All changes, `avx512` | 0.608, 0.481, 0.654 | 0.534, 0.445, 0.610 |
| All changes, `avx2` before and `avx2-vpclmul` after | 0.994, 0.892, 1.014 | 0.858, 0.706, 0.798 |

With `avx512`, three alternating runs of the whole root showed no gain while the load drifted: 0.302, 0.477 and 0.550 before, and 0.412, 0.486 and 0.580 after. In three series of 20 short alternating runs of one shard, scaled to 16, the medians were 0.356, 0.386 and 0.366 before, and 0.341, 0.350 and 0.333 after. That kernel has not been timed on an idle machine since.

The rooflines of the AVX2 kernels still count the products before bit-slicing.

Wrong guesses:

- I expected proofs that run while their gates are in the cache to save a quarter. Rows 1 and 2 show 7%. The gain in modelled time was within the noise too, since the link was already the limit.
- Zeroing took 13% of a profile, so I expected reused vectors to pay. They did not.
- The compiler had turned each byte blend of the AVX2 product into a comparison and an AND, and kept the sums in memory. That product cost more than the extension that feeds it. The extension's matrices can yield bit-sliced values for nothing.
- Smaller chunks were free at 40 members and cost a tenth at 400, where a wire shrank to 41 words.

Eight more mutations were run against the unit tests: no pads, pads repeated within a chunk or between chunks, one mask stream, only the last segment's equations or challenges in a report, an unchecked padded opening, and unchecked reports. Each failed a test. A ninth, one proof key for all segments, passed. The view test now repeats a predictable proof, and fails with it.
