# Samples of long SSH sessions counted as brute force

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A deployment host with sessions of 700 packets was listed at 1 in 1,000.
- **Cause:** Any small sample counted as a connection.
- **Fix:** A connection with SYN, FIN or RST always counts. Other samples count by a credit: 96 for each such boundary, -1 for another sample, and up to -32 for a further sample of one connection, which a short one rarely has. While the credit is between -64 and 0, they count if they go to 10 servers and a fifth are bare ACKs.
- **Failed or set aside:** The first fix demanded a boundary in every 32 samples. One attacker in six has none in its first 16, so recall fell from 370 to 357 of 380 (`recall 91000 10`), and 5,000 samples of one session hid any number of whole connections. Bare ACKs alone do not tell the two apart.
- **Cost:** Recall is 370 of 380 again, and 741 of 767 on fresh seeds against 739 with 0.2.0 (`recall 550000 20`). Connections of 60 packets are near the credit's balance, so such a host is not listed in every epoch. Sessions to 10 servers that leave one sample each, without SYN or FIN and with bare ACKs, are the same records as the attack, and are listed for up to 64 samples.
- **Test:** `used_space::few_samples_tell_brute_force_from_long_sessions`, `samples_of_long_sessions_are_no_brute_force` and `samples_of_long_sessions_hide_no_whole_connections`, in `crates/sodalis-detect/tests/detection`.
