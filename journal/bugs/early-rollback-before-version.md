# Groups that returned to a state from before a version signed a second result

- **Found by:** An independent model that checked the operator's tools.
- **Symptom:** All nodes started from old disks within 14 s of the last result, or an operator confirmed a restore at once. They signed a published epoch again as failed, although six gateways ran.
- **Cause:** The nodes could not verify the gateways' uploads without the version. The version's proof and the report of the ledger's end were sent only once the next epoch was late,
  which depends on the epoch's length. The leader waited 6 s, and `confirm-restore` not at all.
- **Fix:** Both now follow the same evidence as the upload. Every process offers proofs to each group that is not known to have its last entry, and a gateway reports while no group is.
  `confirm-restore` first gives running gateways the same 6 s, and fails while another node has a longer ledger.
  One party's invalid proofs could displace all others until the wait ended, and now get at most every second check.
- **Cost:** A call every 2 s to an unreachable group, once there is a second version. Reports start up to an epoch and `max_seal_deadline_ms` earlier in an outage.
- **Test:** `groups_with_old_disks_take_*`, `early_confirmation_discards_no_result_of_a_running_gateway`, `party_that_repeats_its_proofs_cannot_displace_those_of_others`
  and `reproductions/operator/rollback-before-version-forks-ledger.py`.
