# The egress meter of a saturated link hid a flood

- **Found by:** An independent model that checked the fixes of the flow decoders.
- **Symptom:** Reflectors at 20,000 packets/s got no vote if their egress records, at 100 packets/s, were exported first. 0.2.0 voted for them.
- **Cause:** [A flow counted in its first direction](double-metering.md) for as long as it lasted, and the egress meter lacks the dropped packets.
- **Fix:** A flow moves to the ingress meter at its first record there, unless that has a higher interval. An ingress record of 8 packets or more
  also counts if it stands for over twice the packets of the egress record.
- **Cost:** Such a pair of records counts up to 1.5 times. Single samples of an ingress meter with a higher interval still yield to the egress meter.
- **Test:** `double_metering::packets_that_are_dropped_before_the_egress_meter_count`, `samples_of_a_flow_move_to_the_ingress_meter` in `sodalis-flow`.
