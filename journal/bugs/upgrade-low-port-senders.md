# An upgrade listed steady UDP senders with a low source port

- **Found by** an independent model that checked the fix for [floods from low ports](udp-flood-from-low-port.md), which caused it.
- **Symptom:** after an upgrade from 0.2.0, ten steady senders of 20,000 packets a second from port 514 were published as a flood.
- **Cause:** 0.2.0 gave their records no vector, so its saved baselines lack them, and a migrated window gave no exporter a warm-up.
- **Fix:** after the migration, the kinds of record that may be missing get a warm-up: `udp` streams from a server's port, and `syn_ack`, `ack_rst` and `gre` to unused space.
- **Cost:** such a flood that runs during the upgrade is learned as ordinary. Fragments of ICMP also changed their vector, and get no warm-up.
- **Test:** `traffic_that_a_version_2_window_lacks_is_learned` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
