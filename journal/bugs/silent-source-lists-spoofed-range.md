# One silent /24 listed the rest of a spoofed /20

- **Found by:** An independent model that checked the [fix for slow scanners](slow-scanners-under-floors.md), which caused it.
- **Symptom:** With one /24 of a randomly spoofed /20 on the allowlist, the other 15 were published in every epoch. A range that ends within a /20 did the same.
- **Cause:** The noise of a zone was estimated from its hosts that were never hit. A /24 that cannot be hit made dense noise seem light, so every host recurred.
- **Fix:** The estimates count only the sources that have probes, and at least 8. So does the median of the scan rule, from 4 records a source.
- **Failed or set aside:** Removing only the comparison of a zone's halves left the listing as it was.
- **Cost:** Probes that are spoofed over a /21 are no longer listed. Neither is a scanner that uses every address of 8 or more /24s of a /20 evenly, which 0.2.0 mostly listed: it leaves the same records. One that uses every second address is listed.
- **Test:** `small_spoofing::spoofed_range_with_silent_sources_gets_no_vote`, in `crates/sodalis-detect/tests/detection`, and `reproductions/detection/allowlisted-prefix-lists-spoofed-range.py`.
