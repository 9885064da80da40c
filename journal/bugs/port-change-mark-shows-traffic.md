# The window gap after an exporter's restart showed the pauses between its datagrams

- **Found by:** An independent model that reviewed the [fix for changed source ports](source-port-change-starts-warm-up.md).
- **Symptom:** After the same restart of 10 s, an exporter that had sent every second kept its identity. One that had sent every 20 s got a warm-up, which results mark.
- **Cause:** An earlier port has stopped once it is silent for twice its longest pause, and traffic sets that pause.
- **Fix:** If a new port takes an identity for that reason, the listener also starts the warm-up of the identity that the port would have got, without records. The mark is then the same in both cases.
- **Rejected:** A constant timeout of 65 s, which lets every restart learn a running flood again. A loss of records would also hide the difference, but names the member for a whole scan window.
- **Cost:** Such a restart has a window gap for the epochs of a warm-up, although no flood is learned. The router has lost its flow cache then anyway.
- **Open:** If datagrams are lost just as the port changes, whether the sequence continues depends on their sizes.
- **Test:** `restart_starts_a_warm_up_whatever_the_earlier_rate_of_the_datagrams`.

## The end of an allowlist entry stays visible

The window lacks the earlier probes of the entry's hosts, and [a loss that is no overload must name its member](own-rule-change-is-unmarked.md). The gap does not depend on whether those hosts sent anything.
To keep their probes, every rule would need a second state for each allowlisted host, because these must add to no prefix and no noise floor. That was not built. `end_of_an_own_allowlist_entry_is_secret` is expected to fail.
