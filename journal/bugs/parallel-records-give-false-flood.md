# Parallel records of one flow gave a false flood

- **Found by:** An independent model that checked the fixes of administration and flow formats.
- **Symptom:** Hosts at 500 packets/s got flood votes if a few of their packets had another class of service.
- **Cause:** [Continued flows](delta-counters-fixed-start.md) took the second record for the continuation of the first, and gave its minute of packets the 3 s between their ends.
- **Fix:** A continuation covers at least the flow's previous period, and has at most 8 times the previous record's packets. That still doubled
  records of similar size. So the previous record must also have been exported while its flow had packets, by an exporter whose other
  flows do not start anew at each export. A third record of over 65 s needs neither.
- **Cost:** If deltas keep their start time, a flow that is older than the collector, or grows eightfold, counts too little for one more record.
  If the exporter also delays them by over 2 s, a flow's first minute counts at its stated durations.
- **Test:** `continued_flows::parallel_record_of_another_class_of_service_is_no_continuation`, `parallel_record_of_a_similar_size_is_no_continuation`,
  `parallel_records_of_an_exporter_that_resets_the_start_keep_their_durations` in `sodalis-flow`.
