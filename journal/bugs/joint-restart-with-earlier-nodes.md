# The wait for gateways after a joint restart has two gaps

**Open.** An independent model that tested the fix found both on real processes.

- **A snapshot without a published result.** The groups skip the wait if their ledger has published nothing, so that a new consortium can start. They read that from the old disk, so an
  image of a fresh installation signs published epochs again, as in 0.4.0. Untried: wait unless `group init` has run since the start.
- **Nodes of 0.4.0 in the group** do not answer `ledger.list_gateways.v1`, so a gateway that polls one of them counts only once it has moved to a newer node. The first outcome took 26 s with
  5 nodes a group and 43 s with 8, against 7 s. Untried: fall back to `recovery.query.v1`.
