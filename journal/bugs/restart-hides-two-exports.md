# A restart hid a flood for two exports, and announced it again

- **Found by** an independent model that tested the clients on real processes.
- **Symptom:** with deltas that keep their flow's start, a flood of 110,000 packets a second was ended after a restart, and then started again.
- **Cause:** a flow's first record in a new process is spread over the flow's age. The second covered [at least the previous period](parallel-records-give-false-flood.md), which was that age.
  And the gateway held a flood for only one missed export, although a restart can lose one and leave the next without a rate, also with running totals.
- **Fix:** a second record covers the time since the first, if that stated over 65 s, both its end and its arrival are at least 25 s later, its flow still had packets, and the exporter has been heard for at most twice that time.
  After an interruption, a flood is held for three of its exports, and continues across a gap of two.
- **Narrowed:** the first version demanded only 9 s, and applied to any exporter. An independent model that reviewed it suspected a false flood from tunnels with two classes of service, whose records leave a router with a timeout of 120 s 10 s apart. By the code, the second then had 13 times its rate; no run has confirmed that.
  Such records can still be misread once, if they are 25 s or more apart and the first arrives within that time after a start.
- **Rejected:** saving each exporter's period for the first record. An exporter with a second, longer timeout would then show rates that are many times too high.
- **Cost:** the first record still shows too low a rate. With an active timeout of 60 s, an interrupted flood ends 190 s after its last records instead of 130 s, and a new flood within 120 s continues it.
- **Tests:** `delta_of_a_flow_that_is_older_than_the_decoder_has_its_rate_from_the_second_record_on`, `parallel_record_at_a_long_active_timeout_is_no_continuation` and `staggered_first_records_of_parallel_flows_keep_their_durations` in `sodalis-flow`.
  `flood_outlasts_two_missed_exports_after_a_restart` was an expected failure, and now also has the loss that a collector's start records.
