# Padded probes filled a slow node's link

- **Found by** an independent model that reviewed [the padding of probes](large-packets-get-no-tunnel.md), with 16 members, 8 nodes a group, and two nodes behind 0.6 Mbit/s.
- **Symptom:** the slow non-voter's link stayed full. No result was late.
- **Cause:** every caller with an overdue call probes continuously, and the padding made more calls overdue.
- **Fix:** a connection has at most one unanswered padded probe. Once one has stalled and then passed, its probes are empty for 4 s.

  | kB that the non-voter received in epochs 2 to 4, in one run each | | | |
  | --- | --- | --- | --- |
  | No padding | 152 | 564 | 316 |
  | Every probe padded | 604 | 723 | 785 |
  | With the fix | 200 | 142 | 127 |
- **Cost:** a path that starts to drop large packets just after a stall gets its tunnel up to 4 s later. The simulation pads every probe, which overstates the load.
- **Test:** `slow_connection_carries_one_padded_probe_in_each_interval` in `sodalis-net`.
