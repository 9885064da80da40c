# An upgrade listed steady senders whose exports 0.2.0 had misread

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** 4 steady tunnels whose deltas keep their start time were blocked from 12 s after the upgrade.
- **Cause:** 0.2.0 divided each delta by its flow's age, so its baselines and peers were far too low, and a migrated exporter got no warm-up.
  The same held for records without times or with two end times, IPv4-mapped addresses, ICMP fragments, and sFlow with short frame lengths, short headers or drops.
- **Fix:** each such record has a `Correction`, and gets a warm-up after the migration. The exporter's other records get none, so their floods stay listed.
  A delta of a flow that is older than its exporter's first datagram has its true rate only from the third record. So its warm-up lasts three active timeouts, also for a new exporter.
- **Rejected:** a warm-up for all records, which [learns every running flood](upgrade-learns-udp-flood.md). 0.2.0 did not save which destinations were flooded.
- **Cost:** a flood of such records that runs in the warm-up can be learned. Each adds 5 bytes to a collector's counts.
- **Open, by reading:** no record shows that 0.2.0 applied a wrong sampling interval or `exporters` entry (behind a relay, or beyond 1,024 interfaces). Senders that were too light to be its peers can then be listed.
  Senders that 0.2.0 listed wrongly, as for their bursts, are no peers either. Deleting the saved window before the upgrade gives all records a warm-up.
  `sender_whose_interval_a_version_2_window_misread_is_not_listed` is expected to fail.
- **Test:** `corrected_exports.rs` in `sodalis-detect`, and `reproductions/operator/upgrade-lists-tunnels-with-fixed-start.py`.
