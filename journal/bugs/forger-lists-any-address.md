# A forger gets any address listed (open, no fix possible)

- **Found by** the developers, who [measured](../result-leakage.md#listing-an-address-with-forged-probes) it: 30,000 packets succeed 92% of the time.
- **Argument.** Let an address scan three members in one world. In another it is idle, and a forger sends the same packets in its name over the same
  ingress links. All members then have the same records in both worlds, so every detector gives the same result. It either misses the scanner or lists
  the innocent address. Preferring not to list would leave nothing to list, since every scan and every flood without a handshake has such a twin.
- **What narrows it:** higher thresholds only raise the forger's cost in proportion. A check of the ingress link needs the routing table,
  which flow records lack, and transit links accept nearly every source. The allowlist, the built-in protections, the mark `spoofable` and the default dry run limit the harm.
- **Test:** `forged_packets_list_any_address`.
- **Checked** by an independent model: the argument holds for every address outside the allowlists. A check of TTLs or TCP options fails too, because the forger chooses them.
