# Copies of a captured datagram counted twice

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Rates doubled, and a scanner lost its vote.
- **Cause:** Every frame was decoded.
- **Fix:** An equal payload within 2 s is dropped if it is the same IP packet, goes to a second collector, or is forwarded.
- **Cost:** A hash of each datagram. Outside a Linux cooked capture, a repeated frame with sequence number 0 counts twice.
- **Test:** `file_variants::copies_of_a_datagram_count_once` in `sodalis-flow`.
