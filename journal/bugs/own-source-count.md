# The count of a member's released sources stopped at 100

- **Found by** an independent model that read the gateway's limits.
- **Symptom:** `sodalis_gateway_own_sources` was 100 with 120 released hosts.
- **Cause:** it was the length of the status's list, which is limited.
- **Fix:** the gateway keeps the last epoch of every own source, and counts those.
- **Cost:** about 40 bytes for each, bounded by the results of one expiry period.
- **Test:** `own_source_count_exceeds_the_limit_of_the_status`.
