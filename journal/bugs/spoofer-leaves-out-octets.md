# A dense spoofer that left out some last octets had its addresses listed

- **Found by:** An independent model that reviewed the [rule for spoofed bursts](equal-bursts-hide-real-bots.md).
- **Symptom:** Bursts from the last octets 1 to 254 of a /20 got 3,384 forged addresses published. Single packets from 1 to 199 gave 2,337 a member's vote.
- **Cause:** The test of bursts and the noise floor took every range to have all its addresses. The unused ones are hosts without a record, from which both estimate the mean, however dense the others are.
- **Fix:** The hosts of a /16 are counted for each last octet. If 64 octets have 8 hosts each, those with under a quarter as many are unused, and each range is smaller by them (`octets.rs`).
- **Measured:** The reviewer's comparison ran 331 random mixes of bots and spoofers before and after this fix and [that for longer bursts](spoofed-bursts-hide-longer-ones.md), without noise on the thresholds. None had more forged votes, 27 were better, and 19 had fewer
  bots. All 19 have a spoofer that leaves out octets. In 15, the bots had passed together with 260 to 30,000 forged addresses.
- **Cost:** Bots within such a flood need as much as within any other. Real hosts that fill the same part of eight /24s, and whose samples vary like random ones, leave a spoofer's records, and now look spoofed.
- **Open:** Fewer than eight /24s do not show which octets are unused. `dense_spoofed_bursts_from_half_of_four_sources_list_no_host` is an expected failure.
- **Test:** `dense_spoofed_bursts_without_the_first_and_last_address_of_each_source_list_no_host` and `dense_spoofed_flood_from_part_of_each_source_lists_no_host`.
