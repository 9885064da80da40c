# A flooded UDP server on an unknown port was listed as a scanner

- **Found by:** An independent model that tested the detector, for [known ports](udp-victim-listed-as-scanner.md).
- **Symptom:** A game server on port 30120 answered forged requests that all had one source port, and was blocked.
- **Cause:** Its replies go to one port of many unused addresses, which is the pattern of a scan.
- **Same records:** A UDP scanner with a fixed source port leaves them too. However, servers listen below the ephemeral ports, and scanners send from those by default.
  To block the victim of a flood at every member is more harmful than to miss a scan of a port that no known service or reflector uses.
- **Fix:** A probe from a port below 32768 to such a port counts like a reply to a random port. It still shows that its sender is a victim,
  which the earlier attempt of ignoring it had lost. Votes and results keep its real port.
- **Cost:** A scan of an unknown UDP port from a fixed source port below 32768 is missed. With random source ports, about half of its probes count.
  A scanner could already exempt itself by a server's source port.
- **Still open:** A server on an unknown port from 32768 on, or whose attacker forges the port of a known service, such as 80.
- **Test:** `udp_between_unknown_ports_is_a_scan_only_from_an_ephemeral_port`. `victim_on_an_ephemeral_udp_port_is_spared` is expected to fail.
