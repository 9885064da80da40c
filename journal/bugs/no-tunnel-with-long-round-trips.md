# No tunnel opened with round trips of 100 ms

- **Found by:** An independent model that tested the core under faults.
- **Symptom:** With 100 or 150 ms between three groups, one blocked route between two of them failed every epoch.
- **Cause:** A forwarder and its tunnel had to answer each probe within 180 ms, although a tunnel has two legs. The search's timeout was fixed too.
- **Fix:** If the direct path is silent, the call that checks a forwarder measures the tunnel's ordinary round trip. Each probe may exceed that by as much again, but by at most 180 ms, up to 800 ms in all. The search's timeout grows with that round trip.
- **Still open:** A direct path that answers but loses packets is replaced only by a tunnel of under 180 ms. Relative limits there would also tunnel to peers that are slow on every path, and send them second copies.
- **Cost:** A forwarder that answers slowly can prolong a search that finds nothing by up to 7 s. A slow node can now get a tunnel's handshakes, but only while its direct path answers nothing.
- **Test:** `paths::blocked_path_gets_a_tunnel_at_long_round_trips` in `sodalis-simulation`. `lossy_path_gets_a_tunnel_at_long_round_trips` is expected to fail.
