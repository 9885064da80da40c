# sFlow's decoded flags were ignored beside a short header

- **Found by:** An independent model that checked flow formats.
- **Symptom:** A victim had a vote, and a scanner none.
- **Cause:** `sampled_ipv4` was read only if the header failed.
- **Fix:** It supplies the ports and flags that the header lacks, if both name the same addresses.
- **Cost:** None.
- **Test:** `partial_fields::sampled_ipv4_supplies_the_flags_that_a_short_header_lacks` in `sodalis-flow`.
