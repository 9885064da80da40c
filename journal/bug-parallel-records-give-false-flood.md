# Parallel records of one flow gave a false flood

- **Found by:** An independent model that checked the fixes of administration and flow formats.
- **Symptom:** Hosts at 500 packets/s got flood votes if a few of their packets had another class of service.
- **Cause:** [Continued flows](bug-delta-counters-fixed-start.md) took the second record for the continuation of the first, and gave its minute of packets the 3 s between their ends.
- **Fix:** A continuation covers at least the flow's previous period, and has at most 8 times the previous record's packets.
- **Cost:** If deltas keep their start time, a flow that is older than the collector, or grows eightfold, counts too little for one more record. Parallel
  records of similar size can still count up to twice their rate, or more if there are three.
- **Test:** `continued_flows::parallel_record_of_another_class_of_service_is_no_continuation` in `sodalis-flow`.
