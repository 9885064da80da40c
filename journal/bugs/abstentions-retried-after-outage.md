# Gateways retried an abstention 140 times after a long outage

- **Found by** an independent model that reviewed the [limit on future epochs](submissions-for-future-epochs.md), in 2 of 40 new seeds of `hour-outage`.
- **Symptom:** a gateway exceeded the simulation's bound on calls, and half of them were one abstention. Every result was right.
- **Cause:** that limit answered with a retryable error until the group had sealed its backlog. After an outage of over 256 epochs, that takes at least the
  6 s of the search for final entries, and the gateway tried every node meanwhile. Before, such an abstention was ignored.
- **Fix:** the node ignores it again.
- **Cost:** a group that is 20 s behind with its seals may wait for that member until the seal deadline.
- **Test:** `abstentions_are_not_retried_behind_the_backlog_of_an_outage`, with both seeds.
