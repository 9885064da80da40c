# One failed read made an intact result expire

- **Found by:** An independent model that followed the leads of a review.
- **Symptom:** A gateway was at its limit of file descriptors during one request. It answered 404 for that result until its restart, and `backup` omitted the result.
- **Cause:** Any error of a read removed the body from the index, as a wrong hash does.
- **Fix:** Such a body is downloaded again as before, but its file stays known. A reader retries it for 5 s before it gives up, and the ledger retries it every minute.
- **Cost:** A request for a result that stays unreadable, and that no peer has, takes 5 s to fail.
- **Test:** `bodies::tests::body_that_no_peer_has_is_served_again_after_a_failed_read` in `sodalis-ledger`.
