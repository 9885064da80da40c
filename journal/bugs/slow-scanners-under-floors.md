# Floors for small floods hid slow scanners

- **Found by:** A model that checked the [fix for small spoofed floods](small-spoofed-flood.md). A scanner of a /21 was a lead of an independent model.
- **Symptom:** 1,024 scanners in a /20 were missing at their fifth probe, where 0.2.0 listed them. So were a /24 of two recurring hosts among such neighbours, and a scanner that used a /21 evenly.
- **Cause:** The noise of a zone was estimated from its hosts with any probe, which included the scanners. A host was tested for recurrence only from 5 probes. The median of 16 sources is in the busy half if exactly 8 are busy.
- **Fix:** A second estimate uses only the hosts that were hit in one epoch, and those that were never hit. A host recurs from 3 epochs.
- **Failed or set aside:** Dropping the floors for small floods would list their ranges again. A test of each quarter or each source would list the rest of a spoofed /20 that has a filtered /24.
- **Cost:** The first version [listed spoofed ranges with a silent /24](silent-source-lists-spoofed-range.md). A scanner that uses every address of a /21 stays open, because it leaves the records of a spoofed /21. Its counts can be more even than random ones, but so are those of a spoofer that takes the low bits of a linear congruential generator: `spoofed_probes_that_hit_each_address_in_turn_get_no_vote`.
- **Test:** `small_spoofing::slow_scanners_that_fill_a_range_are_reported_at_their_fifth_probe` and `recurring_hosts_add_up_in_their_source`, in `crates/sodalis-detect/tests/detection`. `scanner_that_uses_half_of_a_zone_is_reported` is expected to fail.
