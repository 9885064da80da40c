# Small DNS answers to a whole /16 got no vote and no alert (open)

- **Found by:** The generated test of the manual's table of shapes, when it got further targets and packets.
- **Cause:** Small DNS answers are the only traffic without a total for each /16 or /32.
- **Failed attempt:** Such a total found the flood. An independent model that reviewed it got four third-party resolvers listed after a failover of 150,000 answers a second, which leaves the same records. It was undone.
- **Identical records:** The same test showed that 30 senders with one stream each, to different addresses, get only an alert. They are 30 new tunnels or calls too, which every large /24 has. The manual now says "to one address".
- **Why the DNS records are identical:** When an ISP's resolver fails, its customers ask a few public ones, each query from a random port. The records are then a few new sources, port 53, random ports, 100 to 200 bytes, and every
  address of the /16. The test's flood has exactly those fields, and a record has no other. Requests would tell them apart, but sampling keeps both the request and the answer of one /24 too rarely, and many members export none.
- **Why the streams' records are identical:** Each is one flow with fixed ports and its own source and destination, as that of a new tunnel, call or transfer is. Only their number is unusual, which the alert reports.
- **Rejected:** Marking the report incomplete. Every such failover or event would do that too, although no record and no vote is lost. An alert for the DNS answers would page for each failover, and release 0.4.0 has saved no baseline for it.
- **Test:** `streams_to_separate_addresses_get_an_alert` has each row of streams for a /24 and a /16, in both families and across each event. See also `other_packets_of_each_shape_get_their_votes_and_their_alert`, and the expected failures `small_dns_answers_to_a_region_get_votes` and `streams_to_separate_addresses_get_votes`.
