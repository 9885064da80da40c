# Incomplete datagrams of a capture were not counted

- **Found by:** An independent model that checked flow formats.
- **Symptom:** A capture with a port filter, which omits later IP fragments, lost its large datagrams without a word.
- **Cause:** The reassembler kept them until their eviction.
- **Fix:** They count as malformed datagrams of their exporter, with the remedy. A fragment over 2 s later starts another datagram.
- **Cost:** None.
- **Test:** `file_variants::datagram_whose_later_fragment_was_not_captured_is_counted` in `sodalis-flow`.
