# Ports 80 and 443 of one address counted as one target

- **Found by:** An independent model that reviewed the [fix for HTTP clients](full-used-space-table-is-unmarked.md).
- **Symptom:** Slow scanners of 9 used addresses on both ports, which are 18 targets, were not published.
- **Cause:** The fingerprint of an isolated SYN had only its address.
- **Fix:** The fingerprint has the port too.
- **Test:** `both_web_ports_of_an_address_are_separate_targets_of_a_slow_scanner`.
