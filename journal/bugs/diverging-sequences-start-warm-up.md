# A flood that separated two sequences started a warm-up

- **Found by:** An independent model that reviewed the [fix for routers behind one port](interleaved-exporters.md).
- **Symptom:** Two line cards shared a port and a domain, and had close sequence numbers. Of 100 bots, the 30 behind the second card were never published.
- **Cause:** The flood drove the numbers over 4,096 apart. The slower card then counted as a new exporter, whose warm-up learned its bots.
- **Fix:** A sequence that begins at a number which another has passed in about the last 130 to 260 s keeps the identity of that one. It is no evidence of a further exporter either.
- **Cost:** A new router that starts at such a number, or whose next lower sequence has diverged in this way, gets no warm-up of its own.
- **Test:** `exporters_whose_sequences_diverge_keep_their_common_id` and `exporter_that_starts_at_an_old_number_of_another_gets_its_own_id` in `sodalis-flow`.
