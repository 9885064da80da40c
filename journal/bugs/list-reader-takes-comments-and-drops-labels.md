# The list reader took a `;` comment as an entry, and dropped labelled entries

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** `; 45.1.2.0/24` is a comment in a tag's file, but `allowlist add --file` added that prefix. `45.8.8.8,ipv6:2a00:1::9` lost its second entry without an error.
- **Cause:** A plain list has only `#` comments, and `;` separates cells. The check for labels knew only one IPv4 address after the colon.
- **Fix:** A plain list refuses an entry after a leading `;`. The check for labels uses the parser of entries, after any colon.
- **Cost:** A plain list whose first column is empty and whose separator is `;` must be edited.
- **Test:** `plain_list_may_be_empty_but_has_no_other_text` and `line_that_may_lose_its_network_is_refused_with_its_number_in_both_kinds_of_list`. Their new cases failed without the fix.
