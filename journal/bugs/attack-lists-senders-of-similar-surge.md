# An attack with the packets of a surge got some of its senders listed

- **Found by:** The extended test `surges_hide_no_attack_in_any_combination`, at 1 in 4,096.
- **Symptom:** Beside an ACK flood, up to 4 NAT addresses with a live stream's viewers got votes. Beside a UDP flood of another port, 9 uploads to a video bridge did.
- **Causes:**
  - A NAT address without a sampled PSH is spared within a crowd only if its flows last. Its 300 flows had 11 packets a second each, and few samples often put that below the limit of 10.
  - Slow streams join a flood that has their length, unless they are as many as its bots. Only 9 of 1,000 had enough samples to count.
- **Fix:** Flows that recur as often as 2,000 equal ones are those of clients if they may reach that rate within the sampling error. If a flood's fast streams share one port, no slow stream to another port joins it.
- **Rejected:** More samples for each suspect beside innocents. A busy server always has innocents, so that would have doubled the rate that every bot needs.
- **Regressions:** An independent model that reviewed the first version hid ACK bots with 1,500 ports of 2 packets a second, because any rate sufficed, and slow bots with their own ports beside a heavy one.
  `ack_bots_with_a_pool_of_ports_are_listed_beside_spoofed_acks` and `slow_bots_with_ports_of_their_own_are_listed_beside_a_heavy_one` show them.
- **Cost:** Slow bots on a second port leave the uploads' records. `slow_bots_on_a_second_port_are_listed` is an expected failure.
- **Why it is not undone:** A build without the rule for ports lists the 20 slow bots, and again 9 innocent uploaders at 1 in 4,096. With the rule, the 30 fast bots and five sixths of the flood's packets are listed, and the member has its alert.
  Blocking an innocent host at every member is worse than that sixth.
- **Test:** `attack_with_the_packets_of_a_surge_lists_none_of_its_senders`.
