# A flood from all hosts of a /27 to a /24 lists none of them (open)

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** 30 real hosts of a /27 sent SYNs at equal rates from random ports, sampled at 1 in 1,000. Only their /24 was published, so the default blocklist had no entry. 0.2.0 listed all 30.
- **Cause:** the [rule for a flood that is spoofed within one /24](narrow-spoofed-flood.md).
- **Failed attempt:** real hosts leave out the first and last address, so the rule required the whole range. That listed the 30 hosts, and also the 30 innocent addresses of a spoofer that draws only valid host addresses.
- **Identical records:** a random sample of N equal senders has a source that is uniform among them, independently of the other samples. So has each packet of that spoofer.
  The sender chooses the ports, sizes and times in both cases, so no number of epochs or members tells them apart.
- **Decision:** a missed host still has its /24 published, which `include_prefixes` blocks. The other error lets anyone block a subnet by default.
- **Extent:** hosts are listed if their rates differ, if they leave a further address of a /27 silent at this rate, if a record has over 4 sampled packets, or if they are reflectors.
- **Test:** `hosts_that_fill_a_subnet_at_equal_rates_are_listed` in `sodalis-detect` is expected to fail, and `spoofed_flood_without_network_and_broadcast_address_lists_no_address` is the other case.
  `reproductions/detection/flood-from-whole-subnet-lists-no-host.py` shows it.
