# After an outage of over 160 s, epochs were withheld instead of failed

- **Found by** an independent model that tested outages, and left it as a lead.
- **Symptom:** the last epochs of the outage were withheld without any contributor.
- **Cause:** a ledger determines the configuration of only one window. Gateways abstain from later epochs. Once the groups had caught up, they sealed those epochs as if the members had been at fault. [The wait after an outage](outage-seals-without-members.md) did not help, because no submission existed.
- **Fix:** a leader remembers when the current epoch was last beyond its window. It seals an epoch that closed before then only with all members. The same holds for the next 10 s if any member has abstained, because gateways catch up later. Otherwise it endorses an abort 3 s after the close or the catch-up.
- **Rejected:** letting gateways submit once they have caught up. Their upload slots have passed by then.
- **Limit:** that time is volatile. It is lost if most groups change their leaders in those seconds.
- **Test:** `outage_that_outlasts_the_window_leaves_out_no_member`, which fails without the fix.

## A close just after the catch-up

A model's review of the code found that nodes acknowledge and discard abstentions until they have caught up themselves. An epoch that closed milliseconds after the leader's catch-up then had no abstention, and was sealed without the gateways that were still behind.
The first second after the catch-up now counts as before it. If a member is really down, that fails one more epoch in a tenth of such outages.
The test is `epoch_that_closes_just_after_a_catch_up_is_not_sealed_without_a_member` in `sodalis-protocol`. It was not shown on real processes.
