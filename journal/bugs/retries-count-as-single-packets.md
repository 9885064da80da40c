# A client's retries counted as a single packet

- **Found by:** An independent model that tested the detector.
- **Symptom:** A client that retried three stale peers 18 times each was listed, and a scanner behind a sampling interval of 10 was not.
- **Cause:** A row had only the product of packets and sampling interval, and the rules guessed that 2 to 15 meant retries.
- **Fix:** A spare bit of the row says whether its record had several packets.
- **Test:** `single_packet_is_read_from_the_packet_count`.
- **Regression:** An independent model that tested the fix found that scanners were missed if an exporter multiplies each sample by its interval. An unsampled record of at least 64 packets that lasts 0 ms now counts as one packet. `scaled_sample_counts_as_a_single_packet` shows it.
