# A privacy test compared a size that depended on timing

**Fixed,** in the test. Neither message that varied is a leak.

- **Found by** CI. `received_bytes_show_only_the_planted_leaks` failed once in about 60 runs on busy cores, because group b saw `evaluation.deliver.v2 abc 2 1` vary between epochs.
- **Cause:** that message is an engine's first announcement. It has the manifest's digest, and the ids of the shards that the engine took before its node had loaded the manifest's inputs.
  The test repeated an epoch if an announcement lacked the digest. It missed the case in which the load ends between two polls of one step, so that the announcement has ids and the digest.
- **Proof that traffic plays no part:** a build delayed that load by 0.5 s in every third epoch, while the inputs alternated. The message had 97 bytes in exactly those epochs and 65 in the others, for both inputs, and the
  test failed with the same text. Every group already has the ids.
- **Fix:** the proxies hold a session's hellos until both nodes have loaded its inputs, so no engine takes an early step. The loop that repeated epochs is gone. The delayed build passes.
- **Not covered, as before:** the steps before the manifest. Their number follows the arrival of the uploads, so they cannot be compared by position.
- **Cost:** `Node::has_inputs`, which only this test calls.

## A second dependence

In 300 runs beside other clusters and a build, that announcement never varied. Two runs hung in a [deadlock](nested-state-borrow-deadlocks.md), and 4 failed with other positions: a member's `shares.upload.v2` to one group differed between epochs.

- **Cause:** the test went on once every group had a submission's certificate, which among three groups needs only two acceptances, and cancelled the upload. The slowest group's shards were then missing from that epoch's record.
- **Proof:** a proxy that held one upload call of m03 for 4 s made the test fail with `member m03: shares.upload.v2 0`, whatever the input. With the fix, it passes with that delay.
- **Fix:** the test uploads until all three primaries have acknowledged every shard. It does not call the spare, to which a late acceptance would send the shares in some epochs only.
- **Check:** 300 runs in a row then passed, at load averages of 80 to 250 on 32 cores.
