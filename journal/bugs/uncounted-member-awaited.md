# A member that was never counted was always awaited

- **Found by** a [run with a gateway at 15 Mbit/s](../stragglers.md#a-member-at-15-mbits).
- **Symptom:** 13 of 15 epochs waited up to 3.5 s for a member that none included.
- **Cause:** one group gets only seeds. They arrived late but within 3 s, which restored that group's wait.
- **Fix:** after an upload that took over half of the seal deadline, and its seeds over a sixth, the header for that group waits until either other group has all shards, for at most the seal deadline. One faulty group cannot delay it.
- **Failed attempts:** a slow simulated link did not show the bug, so the test stalls the connections instead. Holding the header without a roster delayed the shards, which wait for the first poll.
  Holding it in every epoch moved it off its fixed slot, which the gateway's timing tests refused. Holding it although the seeds were prompt made that group wait twice for nothing. Holding all three headers was rejected: after a node's loss in every group, no poll would bring the new rosters.
- **Cost:** the member is awaited three times instead of two. After a slow upload, that group accepts about one round trip after the faster of the others. Not repeated on a real link of 15 Mbit/s.
- **Test:** `member_that_is_never_counted_is_not_awaited` in `sodalis-simulation/tests/slow_uploads.rs`.
- **Since 0.4.0** the gateway holds no header, because [only a certificate](../agreement.md) restores the wait for a member.
