# A UDP flood that ran during an upgrade was learned as ordinary

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** 0.2.0 listed 8 senders of a flood from port 40000. After the upgrade, no epoch did.
- **Cause:** [the warm-up after an upgrade](upgrade-low-port-senders.md) covered every `udp` stream, although 0.2.0's baselines lack only those from a server's port.
- **Fix:** the counter marks UDP from a server's port, and only that gets the warm-up.
- **Open:** such a flood from a server's port, or to unused space, is still learned. It leaves the records of the steady senders that 0.2.0 never counted.
  Without that warm-up, [those were listed](upgrade-low-port-senders.md), and the saved window has neither. `udp_flood_from_a_server_port_is_listed_after_a_version_2_window` is expected to fail.
- **Test:** `udp_stream_after_a_version_2_window_is_learned_only_from_a_server_port`, and `reproductions/operator/upgrade-changes-flood-verdicts.py`.
