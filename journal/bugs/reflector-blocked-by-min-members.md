# A raised `min_members` blackholed a reflector

- **Found by** an independent model that checked the connectors.
- **Symptom:** a host that was a reflector in band 3 and a scanner in band 5 got `block`.
- **Cause:** results below `min_members` were discarded with their evidence.
- **Fix:** all observations add evidence, and only those that meet `min_members` start or extend a listing.
- **Cost:** the memory of the default setting.
- **Test:** `reflector_below_min_members_is_not_blocked_and_does_not_extend_a_listing`.
