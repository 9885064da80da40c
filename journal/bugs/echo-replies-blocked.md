# Senders of echo replies were blocked as direct flooders

- **Found by:** An independent model that followed the manual with real exporters.
- **Symptom:** With `softflowd -v 9` or `-v 10`, hosts that answered forged pings got `block` and the vector `icmp`.
- **Cause:** The decoder discarded a type and code of 0 in favour of the destination port, although that template has no port. The detector took ICMP without a type for requests.
  That included the later fragments of large replies.
- **Fix:** Without a port, 0 is an echo reply. ICMP without a type has the reflected vector `icmp_reply`. Later ICMP fragments follow their sender's first ones.
- **Cost:** A ping flood behind an exporter without ICMP types is not blocked.
- **Test:** `icmp_type_is_found_in_every_encoding_and_is_no_port` and `icmp_that_may_be_a_reply_has_no_direct_vector`.
