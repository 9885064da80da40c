# A flood of packets with SYN and ACK counted as data

- **Found by:** An independent model that tested the detector.
- **Symptom:** 15 of the 64 combinations of TCP flags got no vote and no alert. Neither did SYN-ACKs from port 8081 to port 80.
- **Cause:** A record has the union of its packets' flags, so SYN with ACK was taken for a whole connection, even in a record of one packet.
- **Fix:** A record of one packet, or of packets without options and payload, shows no connection. Plain SYN-ACKs are answers, also if each has the 4 bytes of one option. The other combinations are invalid flags.
- **Rejected:** Calling SYN-ACKs from an ephemeral port direct. A bot with random ports would have both roles, and the rate limit would cover only half of its packets.
- **Cost:** A direct flood of plain SYN-ACKs is rate-limited, and not blocked. Records of several longer packets of one flow still look like connections.
- **Test:** `flood_of_empty_segments_is_listed_with_any_flags` and `each_shape_gets_its_votes_and_its_alert` in `sodalis-detect`.
