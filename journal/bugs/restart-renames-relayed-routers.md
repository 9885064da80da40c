# After a restart, a router behind a relay got a warm-up, which learned a running flood

- **Found by:** An independent model that tested the gateway's clients.
- **Symptom:** Two routers arrived from one address with different ports. After a restart during a flood, its 40 bots were never released again.
- **Cause:** A port's identity depends on which ports a process has heard before it. The detector's feeds were saved, and those identities were not.
- **Fix:** The file of known exporters has the identity of each port that was in lasting use in the last 30 minutes, under a key that release 0.4.0 ignores. An unknown port is treated as before.
- **Rejected:** Deriving the identity from the port alone. A single router that changes its port while the collector is down would then get the warm-up.
- **Cost:** The file is also written when such a port appears or ends.
- **Test:** `routers_behind_a_relay_keep_their_ids_in_any_order_after_a_restart`.
