# Datagrams that were lost before the collector's kernel marked nothing

- **Found by** the review of unmarked losses.
- **Symptom:** in a test, a gap in the sequence numbers raised only a counter.
- **Cause:** no loss followed from it.
- **Fix:** it is `sequence_gap`, unless the socket's own drops explain it. A sender can forge a gap, or congest the path, so it sets only the secret vote.
- **Limits:** the gap shows with the next datagram, which can be after the close. A stream that always jumps, or has stepped back in the last
  minute, shows no loss: otherwise an exporter with its own numbering would make every report incomplete.
- **Cost:** at first, [reordered datagrams counted as lost](reordered-datagrams.md).
- **Tests:** `gap_in_the_sequence_numbers_of_an_exporter_is_a_loss` in the collector's `missing_flows.rs`, and `only_a_jump_in_a_regular_stream_is_a_loss` in `sodalis-flow`.
