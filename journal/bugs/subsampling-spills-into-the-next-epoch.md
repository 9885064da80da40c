# A burst on a slow collector link cost the next epoch's counts

- **Found by:** The project's CI, in `backlog_on_a_slow_link_names_the_member_for_its_own_epoch_only`.
- **Symptom:** On a link of 1 Mbit/s, the epoch after a burst of 1.5M probes kept 85 of its 10,000 probes and was marked `slow_link`, in a quarter to a half of the runs.
- **Cause:** After a close, the rest of the closed epoch must arrive within 200 ms, which needs a high divisor. The message that took that rest was filled with batches of the open epoch, and subsampled them by the same divisor, although they had 10 s.
  The fault is older than the failures. It needs a rest in the queue at the close, which other changes had made more likely.
- **Failed attempts:** Undoing the subsampling job, and removing the secret offset of the link's steps. Neither was the cause.
- **Fix:** A subsampled message takes only batches of the epoch for which its divisors were computed.
- **Cost:** The open epoch's first counts can leave one frame later, which is 20 ms.
- **Test:** The same test, which now runs 20 times at 1 Mbit/s. It failed without the fix, and 400 runs passed with it.
