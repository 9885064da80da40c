# Collectors and gateways of different releases shared no contacts

- **Found by:** An independent model that reviewed the last fixes.
- **Symptom:** Three upgraded gateways with collectors of 0.4.0 listed all 45 DNS servers that their members had asked, within a reflection.
- **Cause:** A contact had 32 bits of the hash in 0.4.0. It now has the leading 31, and a bit that marks a server.
- **Fix:** Counts without the new field `has_untagged_contacts` are those of 0.4.0, and the detector converts each contact into that of a peer and of a server. A collector whose assignment has no `contact_key` sends the old form.
- **Cost:** The contacts of an old collector fill both tables, and lack the separate tables of datagrams.
- **Test:** `contacts_of_release_0_4_0_spare_the_servers_that_the_member_has_asked` and `untagged_key_gives_the_contacts_of_release_0_4_0` in `sodalis-detect`.
