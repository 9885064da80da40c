# A group that reset each connection got a shard every 640 ms

- **Found by** the review of the protocol.
- **Cause:** Consecutive connection errors counted as one transmission, because a refused connection carries nothing, and the error did not say which it was.
- **Fix:** The error says whether a direct connection was established. From the fourth such failure on, the shard is sent again only every 4 s. A move to another node is not delayed.
- **Cost:** After four resets, a shard can miss the seal of that group.
- **Open:** Resets of a tunnel are not counted. A member that uploads twice still discards the early gates. A group can still take 170 ms of a gateway's CPU time, and a caller can drain a tunnel quota. These had no attempt.
- **Test:** `group_that_resets_each_connection_gets_a_bounded_number_of_transmissions` in `sodalis-submitter/src/upload/state.rs`.
