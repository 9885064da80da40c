# A prober tested for a named peer from an address of its own

- **Found by:** An independent model that read the flood rules.
- **Symptom:** A search of one IPv6 /32 took 5 s, and found two /64s with the contact hash of a named peer. Answers from them within a flood were spared exactly if the member had asked that peer. That needs no forging, and also lets an attacker borrow a popular server's exemption.
- **Cause:** The hash has 31 bits, and was public.
- **Fix:** A gateway draws a key at its start, and gives it to its collectors with their assignment. The key selects both multipliers of the hash.
- **Cost:** 16 bytes in the assignment. A collector of release 0.4.0 ignores the key, so a gateway uses one only if it starts under `feature_level = 2`. A change while it runs would lose 160 s of contacts.
- **Test:** `own_address_of_a_prober_shows_no_request_to_a_named_peer` in `sodalis-detect`, and `collectors_and_detector_share_a_secret_contact_key_from_feature_level_2_on` in `sodalis-collector`.
