# An allowlisted host's earlier probes got its /24 reported

- **Found by:** An independent model that checked clients and connectors.
- **Symptom:** One probe of a neighbour released the /24.
- **Cause:** The host stayed in the scan window.
- **Fix:** A change of the allowlist, and a restore, remove the excluded hosts from the window, the open epoch and the rule for used space.
- **Cost:** One pass over those tables for each change.
- **Test:** `allowlist::earlier_records_of_an_allowlisted_host_add_to_no_vote` in `sodalis-detect`.
