# Small DNS answers to a whole /16 got no vote and no alert (open)

- **Found by:** The generated test of the manual's table of shapes, when it got further targets and packets.
- **Cause:** Small DNS answers are the only traffic without a total for each /16 or /32.
- **Failed attempt:** Such a total found the flood. An independent model that reviewed it got four third-party resolvers listed after a failover of 150,000 answers a second, which leaves the same records. It was undone.
- **Identical records:** The same test showed that 30 senders with one stream each, to different addresses, get only an alert. They are 30 new tunnels or calls too, which every large /24 has. The manual now says "to one address".
- **Test:** `other_packets_of_each_shape_get_their_votes_and_their_alert`, and the expected failures `small_dns_answers_to_a_region_get_votes` and `streams_to_separate_addresses_get_votes`.
