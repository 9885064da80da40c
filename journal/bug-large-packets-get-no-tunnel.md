# A path that dropped only large packets got no tunnel

- **Found by** an independent model that paired faults, with the `mtu` conditions of `reproductions/core/paired-faults.py`.
- **Symptom:** while a path dropped packets of over 1,400 bytes, results took 16 s.
- **Cause,** from the code: a probe had no payload, so it passed on the control connection while the other connections were stuck.
- **Fix:** a probe and its answer carry 1,500 bytes, so the path counts as silent. Probes of forwarders and tunnels do too. Heartbeats stay empty.
- **Rejected** on paper: a smaller segment size for all connections, which costs every healthy path throughput.
- **Cost:** 3 kB for each probe, which only an overdue call or a tunnel causes. On such a path a probe also blocks the control connection. Wire version 3 has the longer frames.
- **Open,** from the code: a process that first connects during the fault takes its stuck handshake for a busy peer, for 5 s. A limit between 1,600 bytes and a jumbo frame is not noticed.
- **Test:** `probe_fails_on_a_path_that_drops_large_packets_in_either_direction` in `sodalis-net`.
