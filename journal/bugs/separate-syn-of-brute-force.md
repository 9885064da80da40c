# Brute force was missed if each SYN had a record of its own

- **Found by:** An independent model that checked the clients. 0.2.0 has the bug too.
- **Symptom:** 120 unsampled connections of 20 packets to 20 servers were never reported with one record a packet, or with the SYN in a separate record.
- **Cause:** Only records with ACK were part of a connection, so it had no start. A separate RST without ACK was likewise no end.
- **Fix:** At a stated interval of 1, a collector forwards those records too, for login ports of used space. They wait in the [cache](cumulative-flags-of-ssh-sessions.md), so a scan displaces no host.
- **Cost:** Each such SYN takes twice the bytes from a collector to its gateway. A full cache evicts these SYNs first, without a mark, and a connection that loses its SYN does not count.
  `scan_of_login_ports_hides_no_brute_force_with_separate_syns` is expected to fail.
- **Test:** `split_connections_have_the_verdict_of_whole_ones` and `split_brute_force_is_reported_across_epochs` in `sodalis-detect/tests/detection/split_connections.rs`, and `reproductions/detection/separate-syn-record-hides-brute-force.py`.
