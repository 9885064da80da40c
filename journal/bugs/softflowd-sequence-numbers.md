# softflowd's IPFIX made a result truncated

- **Found by** an independent model that checked real exporters, with `reproductions/clients/softflowd-ipfix-marks-results-truncated.py`.
- **Symptom:** `sequence_gap` after its start, without a loss.
- **Cause:** its number includes the datagram's own records, so it jumps when a datagram has more records than the previous one.
- **Fix:** a number that advances by at most the datagram's own records is no gap, until the stream has shown the specified numbering.
- **Cost:** until a stream's datagrams first shrink, a loss is missed if the next datagram has as many records as the lost and the previous one together.
  softflowd's steps back still hide its real losses for 60 s.
- **Test:** `numbers_that_include_their_own_records_are_no_loss` in `sodalis-flow`.
