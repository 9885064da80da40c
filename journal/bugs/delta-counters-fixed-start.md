# A flood faded if its deltas kept the flow's start time

- **Found by:** An independent model that checked flow formats.
- **Symptom:** The votes ended after 11 to 16 minutes of a 30-minute flood.
- **Cause:** Ten seconds of packets were divided by the flow's whole age.
- **Fix:** In every format, a record with the start time of its flow's previous record covers the time since that one.
- **Cost:** A table lookup for each decoded record of 4 s or more (not measured), and about 20 MiB a listener.
- **Test:** `continued_flows::delta_that_keeps_the_start_of_its_flow_covers_the_time_since_the_previous_record` in `sodalis-flow`.
