# A busy member forgot its requests, and listed the servers that answered them

- **Found by:** An independent model that tested the detector.
- **Symptom:** With 75,000 outbound records a second, 500 SNMP agents that a poller had asked 50 s earlier were published as reflectors.
- **Cause:** The one table of contacts rotated after 1.4M entries, whatever their age.
- **Fix:** Servers, connections, requests to reflection protocols and other datagrams each have a table, so bulk traffic displaces no request. A full table keeps a
  sample by hash. It then knows for some suspects of a group whether they were asked. The others count only if 16 were not, and the group has no innocent sender.
  Otherwise they are spared, with a warning and the secret flag.
- **Rejected:** 2M records a second are 320M contacts in 160 s, which no exact table or Bloom filter of this budget holds. A full filter would excuse every flood.
- **Limit:** If the requests to reflection protocols overflow themselves, a few asked servers within a real flood of their client may all be outside the sample, and are listed.
- **Cost:** 19 MiB more for each family, and 4 more bytes on a collector's link for each outbound record that is neither TCP nor QUIC. That is an appended field, so a
  collector of 0.4.0 still works, but its requests share one table. Beyond the capacity, floods of a few senders that are not crafted can be missed.
- **Test:** `asked_servers_are_spared_beside_any_outbound_traffic`, and the extended `asked_servers_are_spared_at_two_million_outbound_records_a_second`.
