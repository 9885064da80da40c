# Packets that were metered on ingress and egress counted twice

- **Found by:** An [audit](../audit.md) of the decoders against the specifications.
- **Symptom:** Rates and probe counts were doubled, beside a warning.
- **Cause:** Every record counted. [Removing egress records by interface](../audit.md#packets-that-are-metered-twice) had lost traffic.
- **Fix:** A 5-tuple counts in the direction in which its exporter reports it first, until it [moves to ingress](egress-record-hides-flood.md). Two samplers rarely select the same short flow. So once an input
  interface has had a duplicate, its egress records are also removed where their destination /24 and protocol have ingress records, at no higher interval.
  A biflow's reverse record, which passes any `direction`, takes part with the direction of its forward record.
- **Cost:** 14 MiB a listener. An exporter with duplicates is decoded whole, with up to five table lookups a record (not measured). After a meter is removed,
  its flows are missing for up to 65 s.
- **Open:** Two exporters, and exports without a direction, still need `external_interfaces`. No decoder can fix two exporters: N packets that pass both, and 2N
  that are balanced between them, give the same records. Two samplers rarely select the same short flow, so only the maximum of the exporters, instead of their sum,
  would exclude a false vote, and it would hide floods that enter through several routers. The records may also reach different collectors.
  A listener or file with both exporters now names them in a warning, after 16 records of equal flows and times (`shared_flows.rs`, 1 MiB).
- **Test:** `double_metering`, and the expected failure `misread_feeds::packet_that_two_exporters_meter_counts_once` in `sodalis-flow`.
  An older test demanded both records of one 5-tuple, and now uses different flows.
