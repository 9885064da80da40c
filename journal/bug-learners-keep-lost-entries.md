# Non-voters froze after their voters started from old disks

**Open.** The code and Rust tests named below are those of 695278cc, which CI failed and which are reverted. CI runs the script as an expected failure.

- **Found by** an independent model that checked the core. Every epoch failed.
- **Cause:** The non-voters had applied entries that the group lost, and Raft never replaces those.
- **Fix:** A node discards its log when a current leader's log ids contradict its applied ones. Restarting voters adopt the non-voters' votes, so that new entries get other ids.
- **Cost:** A silent non-voter delays a majority's restart by one election timeout.
- **Limit, by reading:** Ids can repeat if no non-voter answers then, and the same node wins the same lost term.
- **Test:** `learners_follow_voters_that_start_from_old_disks`.
