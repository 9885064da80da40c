# A flood's packets to unflooded prefixes made its sources ordinary

- **Found by** an independent model that checked detection and the clients.
- **Symptom:** 10 sources that carpet-bombed a /16 at 20 thresholds were no longer listed after about 100 s, if half of it was unused. 0.2.0 had this too, except for `ack_rst`, `syn_ack` and `gre`, whose records to unused space it ignored.
- **Cause:** a sender learned its usual rate and its usual /16s from every row to a prefix that was not itself suspicious. So it learned from unused prefixes, from the unflooded neighbours of a flooded /24, and from each epoch in which the threshold's noise hid a carpet bombing.
- **Fix:** an attack on a /16 or /32 is held for 6 epochs, like one on a /24, and covers all its prefixes without an override. A sender that is new to attacked prefixes learns from none of its rows, if those get an eighth of its packets or are at least 5. The rule does not read `unused_space`.
- **Failed attempt:** a /24 first counted as attacked for all 6 epochs, even without an excess. That cut the listing prober's error by about 1,800 packets a second.
- **Still open:** a source that floods up to 4 prefixes and sends over 7 times as much elsewhere, some of it to the same /16. A new resolver with the victim among its clients leaves those records. Leaving out the packets to unused space would narrow the gap, but a prober's listing would then measure that space. So for the three vectors above, 0.2.0 lists such a source for longer if the other prefixes are unused.
- **Cost:** an innocent heavy sender that starts during a flood and sends the victim an eighth of its packets stays listed until the flood ends. Its packets to the rest of the /16 used to end that after about 80 s.
- **Test:** `packets_to_unused_space_hide_no_carpet_bombing`, `packets_to_an_unflooded_region_hide_no_flood` and `epochs_below_the_noisy_threshold_teach_no_usual_rate` in `sodalis-detect/tests/detection/carpet_bombing.rs`, and `reproductions/detection/unused-space-hides-carpet-bombing.py`. `sources_that_send_nine_tenths_to_unflooded_prefixes_stay_listed` is expected to fail.
