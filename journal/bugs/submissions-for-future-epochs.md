# Gateways submitted for future epochs while two groups' clocks were ahead

- **Found by** the simulation test of a staggered start, and by an independent model that read its cause.
- **Symptom:** with the third group silent, gateways followed the false time and submitted. After the correction they submitted nothing,
  and did not abstain, until real time reached those epochs. The groups kept the early submissions, and counted them for the real epochs.
- **Cause:** only seals and votes were limited to a plausible time. The scheduler remembered its submissions as one high-water mark.
- **Fix:** a gateway submits or abstains only if the ledger's head or its monotonic clock confirms the close (`epoch_limit.rs`). It remembers
  each submitted epoch, never submits for one that was final at its start, and stops a delivery after a step back. It stores
  shares only once the ledger has confirmed its time, so no later process resends those of a false time. A node refuses an upload, and
  [ignores an abstention](abstentions-retried-after-outage.md), until its group has sealed the epoch that closed a vote deadline earlier. That is in the log, so it holds for non-voters too.
- **Cost:** while the ledger is over 20 s late, a gateway does not submit if its time has stepped forward by over 20 s, or if it has just started
  and its wall clock or one group is that far behind. One that starts during such a stall, and crashes again, does not resume its upload.
  After an outage, uploads are retried until their group has sealed the backlog.
- **Open:** a gateway that starts with the same false time as two groups, while the third is silent, has no evidence against it and submits.
  The groups refuse that, but the gateway cannot know that none holds it, so it is absent from those epochs. A second submission would break
  the rule of one for each epoch.
- **Test:** `clock_steps.rs` of the simulation, and `two_groups_that_start_first_with_clocks_ahead_spend_no_future_epoch`.

An independent model measured the cost on real processes, in one run each against 00cc225:

- After an outage of 3,000 s, with group a and one gateway still at the old time, one more epoch was withheld, without contributors. One group's time
  stops a starting gateway: `gateways_that_start_during_a_stall_submit_although_one_group_is_behind`, expected to fail. That gateway sees the same if its
  clock and two groups' are ahead, so without the rule it would be absent later instead.
- With all nodes back 0.6 s before a close, after 32 s, that epoch was withheld without contributors, and 00cc225 published it. With 2.5 s it was published.
  The cause was not traced. The simulation of a [later version](unavailable-group-draws-whole-burst.md) publishes it with 0.4 s, and withholds it with 0.2 s.
