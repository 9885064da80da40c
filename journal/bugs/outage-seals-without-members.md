# After an outage of two groups, an epoch was sealed without healthy members

- **Found by** two independent models, which tested the agreement and overload.
- **Symptom:** if the outage ended about 9 s after a close, the epoch was published with as few as 5 of 12 members. After a longer one, it was withheld with none. After an epoch without uploads, the next was sealed 3 s after its close, whatever was missing.
- **Cause:** the seal's deadlines counted from the close, also while no member could obtain a certificate. And only the members of the previous epoch were expected, even if that epoch had none.
- **Fix:** every voter records since when each other group has sent its reports without a gap or a suspicion. Until the groups that can accept an upload have been a quorum for `max_seal_deadline_ms`, a leader seals only if no awaited member is missing. If that passes the endorsement deadline, the epoch fails. A fenced or revoked group does not count. The expected members are those since the last epoch that had uploads and a complete wait, or all members if the group retains no such epoch.
- **Why one group gains nothing:** the quorum omits one group, so one silent group changes no wait. Among three groups, the extension ends once both others have sealed, because the manifest then has their seals.
- **Rejected:** restarting only the 3 s deadline. After an outage, gateways retry up to 4 s apart. Also rejected: a clock that starts with the leadership, which would delay each ordinary change of leader.
- **Cost:** if a member is really down, the epochs that close within 10 s of an outage wait for it until then, or fail. No format or message changes. A group that still runs 0.4.0 seals early, but every manifest has the union of three seals.
- **Tests:** `sodalis-simulation/tests/outages.rs`. Its three short tests failed before the fix. The five extended ones end kills, pauses, cuts and isolations at 100 instants. They found [one further bug](short-outage-leaves-out-member.md). With its fix, all 2,000 runs passed; so they did after the changes for [stragglers](recovered-straggler-stays-out.md) and the first for [slow members](slow-member-fails-loaded-epoch.md).

## Regression: one stopped gateway failed every epoch

- **Found by** an independent model that tested the fix.
- **Symptom:** two of four groups paused for 2 s in turn, never together, and one gateway was stopped. Every epoch failed 20 s after its close. 0.4.0 published them.
- **Cause:** the wait needed 10 s of unbroken contact with the same groups, so each stall restarted it. A failed epoch leaves its members expected, so the next one failed too.
- **Fix:** every voter also keeps the last 32 intervals in which each other group worked. The leader adds up the time in which any quorum worked, since the close or within the last 10 s, whichever is longer. Stalls that leave a quorum extend no wait. After real interruptions, the wait ends once the sum is 10 s. That seal ends the expectation of the stopped gateway.
- **Rejected:** a sum that only the leader keeps, because a stall often changes the leader. Also rejected: counting a failed epoch as a missed seal, because one of three groups can fail epochs, and could then have members left out.
- **Cost:** an interruption counts only from its detection, which takes 0.6 to 1.6 s. While a quorum works for less than half of the time, a stopped gateway still fails every epoch.
- **Tests:** the `stopped_gateway_*` tests in `outages.rs`. Two of them fail without the earlier intervals. The one for the remaining case is an expected failure.

## Regression: it still did under longer interruptions, or restarts of the leaders

- **Found by** an independent model that tested the core, for the restarts.
- **Symptom:** every leader restarted within 10 s of its start, and one gateway was stopped. Every epoch failed, although a quorum worked throughout.
- **Cause:** each process measures the quorum from its own start, so no leader had seen 10 s of it. As above, a failed epoch left the stopped gateway expected.
- **Fix:** the replicated state keeps who had a certificate in each failed epoch. If failed epochs that span `max_seal_deadline_ms` all have the same majority, the group expects only those members, and any that announce themselves. One outage cannot end in all of those epochs, and one group cannot cause any.
- **Rejected:** comparing two open epochs, which would fail none. The end of one outage gives both the same early members.
- **Cost:** a list of names for each retained failed epoch. Release 0.4.0 ignores the field. The first two epochs still fail, so the expected failure stays.
- **Tests:** the two `stopped_gateway_fails_only_two_epochs_*` tests, which fail without the fix, and `repeated_outages_leave_out_no_member`.

The first version also applied on a logical clock. Every privacy test then waited 100 s of real time for its first seal, so the rule now needs the system clock.
