# A busy member forgot its requests, and listed the servers that answered them

- **Found by:** An independent model that tested the detector.
- **Symptom:** With 75,000 outbound records a second, 500 SNMP agents that a poller had asked 50 s earlier were published as reflectors.
- **Cause:** The one table of contacts rotated after 1.4M entries, whatever their age.
- **Fix:** Servers, connections, requests to reflection protocols and other datagrams each have a table, so bulk traffic displaces no request. A full table keeps a
  sample by hash. It then knows for some suspects of a group whether they were asked. The others count only if 16 were not, and the group has no innocent sender.
  Otherwise they are spared, with a warning and the secret flag.
- **Rejected:** 2M records a second are 320M contacts in 160 s, which no exact table or Bloom filter of this budget holds. A full filter alone would excuse every flood.
- **Limit:** If the requests to reflection protocols overflow themselves, a few asked servers within a real flood of their client may all be outside the sample, and are listed.
- **Cost:** 19 MiB more for each family, and 4 more bytes on a collector's link for each outbound record that is neither TCP nor QUIC. That is an appended field, so a
  collector of 0.4.0 still works, but its requests share one table. Beyond the capacity, floods of a few senders that are not crafted can be missed.
- **Test:** `asked_servers_are_spared_beside_any_outbound_traffic`, and the extended `asked_servers_are_spared_at_two_million_outbound_records_a_second`.

## The first fix hid attackers

- **Found by:** An independent model that tested the fix.
- **Symptom:** With 13,000 outbound UDP records a second from other /24s, 3 of 20 bots and 202 of 3,000 DNS reflectors were published. Release 0.4.0 published 20 and 2,225.
- **Cause:** Every suspect outside the sample was spared if its group was small or had one innocent sender. The samples differ between members, so few attackers got three votes.
- **Fix:** A full table of peers also fills a Bloom filter, and only the suspects that it matches are spared. The larger table of connections has the UDP contacts too, so it is
  consulted as well. The same traffic now gives 20 bots and 2,221 reflectors.
- **Rejected:** Confining the loss to the /24s that cause it needs another message, because a collector sends only a hash of the peer and the /24. Taking the filter's memory from the sample
  makes it likelier that a few asked servers within a flood are all outside the sample.
- **Limit:** The filters saturate between 4M and 10M contacts in 160 s, and the table of servers has none. `contacts_that_saturate_the_filter_hide_no_attackers` is an expected failure.
- **Cost:** Up to 10 MiB for each family, within the memory limit. The fraction of a prober's hosts that a full table spares showed the number of contacts in powers of two, and by the times of those steps.
  It now varies continuously with that number. No prober of it has been measured.
- **Test:** `contacts_of_other_prefixes_hide_no_attackers`.

## Saturated filters hid attackers for good

- **Found by:** The expected failure of the previous fix.
- **Cause:** Every suspect that is not crafted was spared if it could have been a contact, for as long as the tables stayed full.
- **Fix:** No peer sends UDP with random ports on both sides, or oversized DNS answers, so a lost contact no longer spares those. Each other suspect's contact is watched exactly from its first epoch. After 160 s without an outbound record or data, it is known to be none. This covers the table of servers too.
- **Rejected:** A filter for each /24 of the member. It would show a prober which /24s have many peers.
- **Limit:** The other floods get their votes up to 170 s late, and the reports are incomplete until then. About 14,000 contacts are watched at a time.
- **Test:** `saturated_contacts_do_not_delay_a_flood_that_no_peer_would_send` and `lasting_flood_is_listed_beside_saturated_contacts_and_asked_servers_are_not`.
