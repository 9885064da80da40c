# A lost or late record made long SSH sessions look short

- **Found by:** An independent model that checked the core.
- **Symptom:** A collector's link was cut for 2.5 s across a close. The next epoch had no partial contributor, and listed a client with 20 sessions of 930 packets.
- **Cause:** The detector added up the first and the last record without knowing that one between them could be missing. Of late counts it kept only the probes of unused space.
- **Fix:** The gateway tells the detector of each loss in a closed or skipped epoch: a fault, a start, a full socket or queue, or a sequence gap. Connections of several records that span
  it do not count. In a feed without a stated interval, the rest of an unknown connection is no sample for 90 s. Late counts lengthen connections, credit clients and put known targets in use.
- **Cost:** Brute force that is cut into several records is missed across a loss, and the epoch is marked. A connection in one record counts under any loss. `missing_template` is no such
  loss after a collector's first 90 s, because a forged datagram could hide brute force with it, and no vote for `incomplete_reports` would show that.
- **Later:** That rule showed a prober the losses, so release 0.4.0 [removed it](../record-times.md#brute-force). It now applies to [public faults](fault-lists-ssh-sessions.md) only. See also [cumulative flags](cumulative-flags-of-ssh-sessions.md).
- **Test:** `sodalis-detect/tests/detection/lost_records.rs`, `sodalis-collector/tests/collection/logins.rs`, and `reproductions/core/link-outage-lists-long-ssh-sessions.py`.
