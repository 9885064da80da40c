# Real bots that sent equal bursts were not listed

- **Found by:** An independent model that reviewed a [fix for spoofed bursts](streams-of-adjacent-sources.md).
- **Symptom:** Of 3,000 bots in a /16 that each sent 1,000 SYNs about every 15 s, 68 were published. Release 0.4.0 published all.
- **Cause:** Each burst counted as one draw of a spoofer as soon as two hosts had different numbers of records in the open epoch, which any botnet meets.
- **Fix:** That change is undone. A test of whether the same hosts return in later epochs might tell the two apart, and has not been tried.
- **Cost:** A spoofed flood with one record for each burst lists its forged addresses again.
- **Test:** `real_bots_that_send_equal_bursts_are_listed`, and the expected failure `spoofed_bursts_with_one_record_each_list_no_host`.
