# The elements of a long nftables list expired early after a stop

- **Found by:** The model that wrote the nftables differences.
- **Symptom:** After SIGTERM, 99 of 100 extended entries still had their earlier timeouts.
- **Cause:** Differences renew a timeout only shortly before it ends, and a stopped gateway renews none.
- **Fix:** A stop loads the whole list once more, into the unused generation of sets. A planned restart does not, because the next process does, and the member would be absent for longer.
- **Cost:** A stop, and so the withdrawal of routes, takes as much longer as a load of the whole list, and at most 30 s. A crash still leaves the earlier timeouts.
- **Test:** `nftables::elements_of_a_long_list_last_until_their_expiry_after_an_exit` in the `gateway` tests.
