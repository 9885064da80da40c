# Scanners of used space were dropped among busy neighbours

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** 3 to 8 of 20 scanners were listed if half of their /20 had sent one SYN.
- **Cause:** A host was taken for spoofed if 3 of 4 random neighbours had any attempt, whatever its own count.
- **Fix:** Its count is compared with a Poisson floor, from the lower quartile of the 16 /24s' sampled means.
- **Cost:** 16 to 256 look-ups for each /20 with a hostile host, instead of 2 to 4 for each host.
- **Test:** `used_space::scanners_are_reported_whatever_else_their_zone_has` and `slow_spoofed_flood_is_no_scan_at_any_rate_and_port`, in `crates/sodalis-detect/tests/detection`.
