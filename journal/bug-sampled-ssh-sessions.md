# Samples of long SSH sessions counted as brute force

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** A deployment host with sessions of 700 packets was listed at 1 in 1,000.
- **Cause:** Any small sample counted as a connection.
- **Fix:** Samples count only while 1 in 32 of the host's records to login ports has SYN, FIN or RST, as those of short connections have.
- **Failed or set aside:** Bare ACKs do not tell the two apart, because long sessions have them too.
- **Cost:** Recall of sampled brute force fell from 370 to 357 of 380 (`recall 91000 10`), all among sources with under 60 records. A few samples without SYN or FIN are the same records as a long session's, so the innocent wins. A client whose samples happen to include a SYN counts for the next 32.
- **Test:** `used_space::samples_of_long_sessions_are_no_brute_force`, in `crates/sodalis-detect/tests/detection`.
