# A group that reset each connection got a shard every 640 ms

- **Found by** the review of the protocol.
- **Cause:** Consecutive connection errors counted as one transmission, because a refused connection carries nothing, and the error did not say which it was.
- **Fix:** The error says whether a direct connection was established. From the fourth such failure on, the shard is sent again only every 4 s. A move to another node is not delayed.
- **Cost:** After four resets, a shard can miss the seal of that group.
- **Open, without an implemented attempt:**
  - Resets of a tunnel are not counted, because its forwarder could then delay a shard for an honest group beyond the seal.
  - A member that uploads twice discards the early gates. An honest gateway does the same when it follows filler with a late submission. Keeping
    the gates would verify them on an input that does not count, and computing none until the manifest costs every epoch the same time.
  - A group can take 170 ms of a gateway's CPU time.
- **Test:** `group_that_resets_each_connection_gets_a_bounded_number_of_transmissions` in `sodalis-submitter/src/upload/state.rs`.
