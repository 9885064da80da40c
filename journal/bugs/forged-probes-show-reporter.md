# Forged probes show whether a named member reported a source (open, no fix possible)

- **Found by** an independent model that reviewed the privacy claims. [Measured](../../docs/concepts/privacy.md#to-a-member-that-adds-votes) by `report_forged_votes` in `experiments/sketch`: 99% of the guesses were right.
- **Premises:**
  1. A source is released exactly if `k` members report it, where `k` is `min_reporters`. "Only if" is P3, and "if" is the definition of a right result.
  2. A member reports a source that sent enough probes to its monitored space.
  3. A forged probe and a real one leave the same flow record. Unused space does not answer, so there is no handshake.
  4. The prober knows a monitored address of each member, which its own probes show.
  5. The prober reads the results, and knows a source with `k - 1` reporters, which its own [sweep](sweep-exposes-sources.md) shows.
- **Argument.** Take a source with `k - 1` reporters, and two worlds with equal results. Member M is one of the reporters in the first, and is not in the
  second. The prober forges probes from the source to M. In the first world M's vote is unchanged, so 1 forbids the release. In the second, 2 and 3 give a
  `k`th reporter, so 1 requires it. The results now differ in whether M had reported the source, whatever protocol computes them.
- **What would break a premise:**

  | Change | Fault |
  |---|---|
  | Release or drop at random near the threshold | Breaks P3, or misses attackers. Repeated probes average it out. |
  | A higher `k` | The argument holds for every `k`. |
  | Count only probes that complete a handshake | Needs a responder in every member's unused space, and misses every stateless scan and flood. |
  | Filter forged sources | Happens in the forger's network, not at the members. |

- **Test:** `forged_probes_show_who_reported_a_source`.
- **Checked** by an independent model: the argument holds with premise 5, which it added. It did not repeat the measurement.
