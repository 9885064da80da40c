# A small spoofed flood listed its whole range

- **Found by:** An independent model that checked the detector's answers.
- **Symptom:** 300 random SYNs an epoch from one /16 published all 256 /24s.
- **Cause:** Floors applied only from 4,096 noise records at a member, because a floor withdraws votes and the preparations can only add them.
- **Fix:** Each block gets its floors whenever its own noise could reach the threshold. A preparation defers a block with 16 light hosts to the close. If a block with prepared votes gets a floor after all, the close starts again. A /20 gets its own estimate from 16 hosts instead of 32.
- **Failed or set aside:** Marking the whole epoch as noisy would have ended the preparations for 600 s after 32 packets.
- **Cost:** The outbreak's first preparation took 570 to 610 ms of CPU time instead of 440 to 460, in one run on shared cores, and its close 4 to 5 ms as before. With fewer than 16 spoofed hosts nothing can be estimated: the test saw 9 single false votes in 15,600 reports, none at three members.
- **Test:** `small_spoofing`, for 8 ranges and 7 rates; `preparation` compares with a close without preparations, in `crates/sodalis-detect/tests/detection`.
