# One earlier probe made a bot an established sender

- **Found by:** An independent model that tested the detector.
- **Symptom:** Bots that had sent one SYN and its retransmission 12 minutes earlier got no vote in a UDP flood, at 600,000 times their usual rate.
- **Cause:** Any usual rate was established after 5 minutes, and no growth makes an established sender a suspect for the ambiguous shapes.
- **Fix:** Those 5 minutes start with a sender's first row that is no control packet and goes to used space. Until then its first epoch is stored with an offset of 2^31, so the saved format is unchanged, and 0.4.0 reads such a sender as established.
- **Rejected:** Giving probes no usual rate. A steady sender of backscatter would be new in every surge.
- **Remains:** Two earlier UDP packets to used space still establish a bot, as they do a light client.
- **Test:** `earlier_probes_make_no_bot_an_established_sender` in `sodalis-detect`.
