# A start with a clock that had gone back revived expired certificates

- **Found by** the design review of the [time estimator](../time-estimator.md#certificates).
- **Symptom:** such a process accepted expired certificates and retired authorities. Consortium time did not help, because the clock at the start and the wall clock outvoted it.
- **Cause:** nothing on the disk bounded the time for certificates.
- **Fix:** for gateways and nodes, that time is never before the close of the ledger's last epoch, which three groups have signed. Storing the wall clock instead was rejected, because one step ahead would have expired every certificate for good.
- **Still open:** collectors and commands have no ledger, and neither has an empty disk. A certificate that expired after the stored ledger's end is accepted until the ledger has caught up, and its open connections for up to an hour longer.
- **Cost:** none.
- **Test:** `start_with_a_clock_before_the_lower_bound_revives_no_certificate`. A cluster that restarted an hour back also checked the fix. A first attempt set the bound only at each clock poll, and a gateway connected before the first.
