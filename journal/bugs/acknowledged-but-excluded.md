# Groups that lost their logs dropped acknowledged submissions

Found by an independent model that checked recorded histories.

**Symptom.** Two voters in each of two groups restarted with empty disks. The epoch was withheld without its five
acknowledged members.

**Cause.** Recovery took the highest log even if a majority had none, and the group sealed the epoch again.

**Fix.** A node that finds a majority without a log tells every voter before it votes. The leader then aborts, with
`lost_shares`, each unsealed epoch that closed before that.

Voters with old disks look like voters after a power loss. So every start of a majority is announced in the same way, and a
group's statements name the first epoch after it. An acknowledged member is in the seal of each group that has not
restarted. If two or three have, and the manifest omits a member that no such seal rules out, the groups abort.

- Aborting after every restart of a majority was rejected: one group's restart loses nothing, because two seals suffice.
- An abstention is no evidence, because a gateway that was rolled back with the groups sends one.
- The reason was `lost_shares` at first. That reported a loss after plain outages, which the simulation's checker refused, so it
  is `timeout`, like that of the outage's other epochs.

**Cost.** The recovery query and the statement set have new fields. After an outage of all three groups, an epoch that closed
before the restart and lacks a member fails, where it was published or withheld. After an outage of two, that happens if only the third has the member.

**Test.** `groups_that_lose_acknowledged_submissions_fail_the_epoch`, `groups_that_roll_back_acknowledged_submissions_fail_the_epoch` and
`restart_fails_no_epoch_if_a_complete_seal_shows_that_nothing_is_lost` in `crates/sodalis-simulation/tests/restore.rs`.
