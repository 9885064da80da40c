# Reordered datagrams and a reboot counted as lost

- **Found by** an independent model that checked the link, with `reproductions/core/reordered-datagrams-truncate-results.py`.
- **Symptom:** two datagrams that changed places at three members made a result `truncated`, as did a reboot at a sequence number above 2^31.
- **Cause:** [each forward jump was a loss](datagrams-lost-on-the-path.md) at once. A step back, also by a duplicate, then hid real losses for 60 s.
- **Fix:** a jump opens a gap, which late datagrams fill, and only gaps that are open at the close are a loss. A jump past 2^32 to a number under
  a 1,024th of its length is a restart. A late or duplicate datagram no longer hides losses. If a stream has reordered in the last 10 minutes,
  a gap that is younger than twice its longest delay, within 50 ms to 1 s, is left to the next close.
- **Cost:** up to 16 MiB a listener. A real loss that close to the end of an epoch marks the next one, in such a stream.
- **Open:** a stream's first reordering still counts as a loss if it spans a close. At the close, a late and a lost datagram give the same input.
  Only waiting tells them apart, and then one forged datagram could make any upload late.
- **Tests:** `reordered_datagrams_are_no_loss` for the four protocols, and those of `sequence.rs`, in `sodalis-flow`, where
  `first_reordering_across_a_close_is_no_loss` is expected to fail; `sequence_gap_is_a_loss_of_its_epoch_unless_it_is_filled_before_the_close` in the collector.
