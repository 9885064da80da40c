# Small DNS answers to a whole /16 got no vote and no alert

- **Found by:** The generated test of the manual's table of shapes, when it got further targets and packets.
- **Cause:** Small DNS answers were the only traffic without a total for each /16 or /32.
- **Fix:** They have one.
- **Identical records:** The same test showed that 30 senders with one stream each, to different addresses, get only an alert. They are 30 new tunnels or calls too, which every large /24 has. The manual now says "to one address".
- **Cost:** One more lookup for each kept answer.
- **Test:** `other_packets_of_each_shape_get_their_votes_and_their_alert`, and the expected failure `streams_to_separate_addresses_get_votes`.
