# The fourth group could be removed while another was stopped for maintenance

- **Found by** an independent model that followed leads from reading the code.
- **Symptom:** every epoch failed from the version's start until the maintenance ended.
- **Cause:** only `maintenance start` looked at the other operation.
- **Fix:** every command that submits such a proposal, or a signature for it, makes the check of `maintenance start` for the three remaining groups. That command also asks again, after its wait, whether the newest version still has a spare.
- **Limit:** the groups record a fully signed version whatever happens after the last signature.
- **Test:** `group_that_refuses_probes_or_is_in_maintenance_is_not_available` covers the shared check.
