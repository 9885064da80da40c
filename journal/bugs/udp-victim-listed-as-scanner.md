# The victim of a spoofed UDP flood was listed as a scanner

- **Found by:** An independent model that tested the detector.
- **Symptom:** Servers on the ports of Steam, TURN, L2TP or BACnet answered forged requests with one source port, and were blocked as scanners.
- **Cause:** The scan rules had their own, shorter list of UDP server ports.
- **Fix:** `is_server_port` is the union of the flood rules' lists.
- **Failed attempt:** Ignoring all UDP from a port below 32768 to an unknown port would cover servers on any port. But the rule recognizes replies to random ports
  by those very packets, so the few that hit service ports then listed 3 of 40 modelled victims.
- **Later:** Most victims on [unknown ports](udp-victim-on-unknown-port.md) are spared too.
- **Cost:** A UDP scanner that sends from one of these ports is missed.
- **Test:** `udp_backscatter_is_no_scan`.
