# Samples of long SSH sessions counted as brute force

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A deployment host with sessions of 700 packets was listed at 1 in 1,000.
- **Cause:** Any small sample counted as a connection.
- **Fix:** A connection with SYN, FIN or RST always counts. Other samples count by a credit: 96 for each such boundary, -1 for another sample, and up to -32 for a further sample of one connection, which a short one rarely has.
- **Failed or set aside:** The first fix demanded a boundary in every 32 samples. One attacker in six has none in its first 16, so recall fell from 370 to 357 of 380 (`recall 91000 10`), and 5,000 samples of one session hid any number of whole connections. A later attempt also counted up to 64 samples without a boundary, if they went to 10 servers and a fifth were bare ACKs. That kept the recall, but of 100 hosts with sessions of 400 packets to 50 servers it listed 42, against 6 without it.
- **Cost:** Samples of sessions to many servers, one of each and without SYN or FIN, are the same records as the attack, so neither is listed. At 1 in 1,000, recall is 724 of 767 against 739 with 0.2.0 (`recall 550000 20`), and 100% from 60 records. A few samples also tell 60 packets from 200 badly: 44 of 100 hosts with 600 sessions of 200 packets in 10 minutes got some votes, against all with 0.2.0.
- **No rule separates the rest:** The missed attackers left neither a boundary nor a second sample of one connection at some member. For 16 samples that has a probability of 16% with connections of 20 packets,
  and of 24% with sessions of 150, so it is no evidence of an attack. Counting a sampled SYN as a sixteenth connection gave 725 of 767. Trusting single samples of RDP would list its short sessions instead.
- **Test:** `used_space::few_samples_tell_brute_force_from_long_sessions`, `samples_of_long_sessions_are_no_brute_force`, `single_samples_of_sessions_to_many_servers_are_no_brute_force` and `samples_of_long_sessions_hide_no_whole_connections`, in `crates/sodalis-detect/tests/detection`. `brute_force_is_reported_from_24_samples` is expected to fail.
