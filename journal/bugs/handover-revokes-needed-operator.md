# A planned handover stopped the ledger while another group was down

- **Found by** an independent model that tested configuration changes.
- **Symptom:** if the predecessor's last epoch took over 5 s, no epoch became final until the fourth group returned.
- **Cause:** the predecessor was revoked by the clock. Its last epoch then had only two signers, and the successor waited for that entry. Among three groups, and for a removed group, the same happened after 60 s.
- **Fix:** a node also trusts a replaced or removed operator for as long as its ledger lacks one of that operator's epochs. It gives no components to that group meanwhile, and for 5 s afterwards. Gateways still revoke by the clock, so the predecessor of one of four groups gets no upload for its successor. For that reason, a revoked group does not count towards the quorum of the [wait for members](outage-seals-without-members.md).
- **Rejected:** letting the successor sign those epochs. It does not know what the predecessor has signed, and 0.4.0 would refuse the entries.
- **Cost:** a stolen key stays usable towards nodes while the ledger is stalled before the handover.
- **Tests:** `replaced_operator_is_retiring_until_its_last_epoch_is_final` and `authority_of_an_added_source_is_trusted_until_it_leaves_that_source`. The model check's `no_change_of_operators_stalls_the_ledger` covers 36 changes, and `revocation_by_the_clock_alone_is_caught` finds the stall under the old rule.
