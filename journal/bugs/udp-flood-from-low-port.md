# UDP floods from low ports, and some floods of unused space, had no vector

- **Found by** an independent model that checked the answers.
- **Symptom:** 1,000,000 packets a second from port 80 were missed in records of over 4 packets. So were `gre`, `ack_rst` and `syn_ack` to unused space.
- **Cause:** aggregated UDP excluded every server port instead of the session ports, and records to unused space were not classified a second time.
- **Fix:** both follow the table of vectors.
- **Cost:** victims' replies to unused space now become observations.
- **Test:** `udp_flood_is_listed_from_any_port_but_a_session_port` and `floods_of_unused_space_are_listed_in_every_vector` in `sodalis-detect/tests/detection/missed_floods.rs`.
