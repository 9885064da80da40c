# An upgrade dropped a permanent allowlist entry

- **Found by** an independent model that checked upgrades, with `reproductions/operator/upgrade-drops-permanent-allowlist-entry.py`.
- **Symptom:** 0.2.0 had stored a permanent entry, and an expired one for the IPv4-mapped form of its prefix. After the upgrade, the exempt host was blocked.
- **Cause:** both now have one prefix, and the later row replaced the earlier.
- **Fix:** `read_allowlist` keeps the entry that expires last. The other's reason is lost.
- **Test:** `stored_forms_of_one_prefix_keep_the_later_expiry`.
