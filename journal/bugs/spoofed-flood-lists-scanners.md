# A spoofed flood with random ports listed its forged addresses as scanners

- **Found by:** An independent model that tested the detector.
- **Symptom:** SYN floods to random ports, spoofed within a /24 and a /21, published nearly all 2,304 forged addresses as scanners.
- **Cause:** The noise floor of used space needed 13 of the 16 /24s of a /20. The rule for ACK scans had no floor at all.
- **Fix:** Both rules also compare a host with its /27. If three quarters of that have 2 attempts, the host must stand out from their median. Otherwise only its /24 gets the
  vote, and not even that if 8 /24s of the /20 are filled.
- **Regression:** An independent model that tested the fix found that 192 real scanners in six /27s of a /20 got no vote at any level. The floor now needs attempts from every /27 of
  the /24. A flood that is spoofed within less lists its hosts, as in 0.4.0, so the test of spoofed floods lost its /27.
- **Same records:** Scanners that fill a /24 and choose random targets leave the records of a carpet flood that is spoofed within it. Blocking the forged hosts
  is the more harmful error, because the rule for unused space still finds such scanners. For the same reason that rule is unchanged: it lists a flood
  of unused space that is spoofed within less than a /21.
- **Failed attempt:** The floor alone also hid scanners that divide the addresses evenly among the hosts of a /22. Random draws never give 32 hosts the same count, so those are exempt.
- **Privacy:** The floor depends on the attempts of a named neighbour. A prober that forges that host's packets could count them already.
- **Test:** `spoofed_flood_with_random_targets_lists_no_scanner` and `scanners_that_fill_a_range_lose_their_host_votes_only_in_a_whole_source`.
