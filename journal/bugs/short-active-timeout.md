# A 7 s active timeout made a false flood

- **Found by** the tests of [the fix for 15 s](active-timeout.md).
- **Symptom:** 95,000 packets a second were a flood in each epoch that got two records of every flow.
- **Cause:** a record of up to 10 s counted whole in its epoch, and the detector cannot tell consecutive records from parallel ones.
- **Fix:** the collector's counter knows a flow's ports and times. What exceeds 10 s of consecutive records in one epoch is marked to count in the next
  (`short_timeouts.rs`). A rise of the flow's rate counts at once, and no packet is dropped.
- **Rejected** on paper: spreading every record from its arrival, which splits each short flood between two epochs. Keeping the excess for the
  flow's next record, which loses the end of every flow.
- **Cost:** 8 MiB a listener, and a lookup for each flood-vector record of 2 to 10 s with several samples (not measured). Six spare bits of an observation.
- **Open:** the lightest flows beyond 10,000 to 100,000 a listener count like [records under 2 s](short-flush-period.md).
- **Tests:** `flow_keeps_its_rate_at_any_active_timeout_below_the_epoch` and `parallel_records_and_a_sudden_rise_count_in_their_own_epoch` in `sodalis-detect`.
  The first replaces an expected failure, and its records now have end times.
