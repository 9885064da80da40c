# An ACK flood filled a collector's link, and made the member absent

- **Found by:** An independent model that tested the clients and connectors.
- **Symptom:** With 300,000 ACKs a second on a link of 4 Mbit/s, or 2M on one of 40, the member was absent from every flooded epoch, and got no alert. The same flood of SYNs was subsampled.
- **Cause:** Subsampling left out the list of hosts with established records, which has no destinations, the contacts, and the logins with several packets. It also counted records where it samples packets, so it shrank a flood of long flows too little.
- **Fix:** The collector keeps the destination of each established record of a client, and samples that list by the destination's factor, like its SYNs. Each factor follows from the expected bytes after sampling. Contacts, servers' records and larger logins can exempt a host, so they are sampled only if they and the probes alone exceed the link. Duplicate contacts go first.
- **Still open:** The member now contributes with 300,000 ACKs a second. With 2M, on four shared cores of an overloaded machine, it missed three of four epochs, for SYNs too. The earlier code missed two of four with SYNs there, and [idle cores miss none](subsampling-skips-frames.md). Neither ACK flood was announced within its 40 s, because it [ran in the warm-up](crafted-flood-in-warm-up.md) of its exporter.
- **Rejected:** Removing duplicate hosts does nothing against spoofed sources. Sampling the whole list would make clients of other destinations look like scanners.
- **Cost:** 8 bytes (IPv6: 32) of a collector's memory for each established record of a client until it is sent, and one more pass over each batch. The speed has not been measured. The messages are unchanged. In a flood of exemptions, a light contact can be lost, as at a full socket.
- **Test:** `close_timeout::flood_of_tcp_segments_is_subsampled_and_costs_no_probe` and `flood_of_outbound_requests_is_subsampled_and_costs_no_probe` in `sodalis-collector`.
