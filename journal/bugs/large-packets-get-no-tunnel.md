# A path that dropped only large packets got no tunnel

- **Found by** an independent model that checked the core, with `reproductions/core/large-packet-loss-fails-epochs.py`.
- **Symptom:** while a path dropped packets of over 1,400 bytes, results took 5 to 18 s, and some epochs failed.
- **Cause,** from the code: a probe had no payload, so it passed on the control connection while the other connections were stuck.
- **Fix:** a probe and its answer carry 1,500 bytes, so the path counts as silent. Probes of forwarders and tunnels do too. Heartbeats stay empty.
  [New connections](dropped-handshake-counts-as-busy.md) and [slow links](probe-padding-fills-slow-link.md) needed more.
- **Rejected** on paper: a smaller segment size for all connections, which costs every healthy path throughput.
- **Cost:** 3 kB for each padded probe, which only an overdue call or a tunnel causes. On such a path a probe also blocks the control connection. Wire version 3 has the longer frames.
- **Open,** from the code: a limit between 1,600 bytes and a jumbo frame is not noticed. `probe_fails_on_a_path_that_drops_jumbo_frames` is expected to fail.
- **Open,** in the script's `node` mode: [one of the first results can be late](no-chain-beside-small-packets.md).
- **Test:** `probe_fails_on_a_path_that_drops_large_packets_in_either_direction` in `sodalis-net`.
