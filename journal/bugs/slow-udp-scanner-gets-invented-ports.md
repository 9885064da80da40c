# A slow UDP scanner was published with invented ports, and a client's retries looked like a scan

- **Found by:** An independent model that reviewed the [fix for UDP victims](udp-victim-on-unknown-port.md).
- **Symptom:** A slow scanner of one port with random source ports had 9 ports in its vote. A client that tried 6 dead addresses twice, once from a port below 32768 and once from a higher one, got a vote.
- **Cause:** A possible reply counts like one to a random port, and the slow window stored only that port. So the attributes counted it, and a retry had another target than the first try.
- **Fix:** The window stores the real target, and a flag for a possible reply. Only the test for a pattern uses the random port. The flag is a combination of two bits that no entry had, so the file's format is unchanged.
- **Rejected:** Counting all ports from 49152 on as one. That understates a real scan of such ports, and leaves the retries wrong.
- **Cost:** None.
- **Test:** `source_ports_of_a_udp_scanner_do_not_change_its_attributes` and `udp_client_whose_retries_use_another_range_of_source_ports_gets_no_vote`.
