# A spoofed flood of a /16 raised no alert, and was learned

- **Found by:** An independent model that tested the detector.
- **Symptom:** 2M spoofed SYNs a second over a /16 gave no alert. The baseline then hid 300 real bots for about an hour.
- **Cause:** Only a /24 or /48 could be flooded without named sources, and only an alert limits the rise of a region's baseline.
- **Fix:** A region is judged like a prefix, with its own baselines of light senders, so that a prober cannot measure those. Its total first loses, epoch by epoch, the excess of the prefixes with an alert or an override, and of the heaviest other one.
- **Rejected:** The prefix rule alone. A baseline lags by about 460 s, so a large /16 that rises by 220 packets a second each second would have an alert every evening, and the limit on its baseline would prolong it. An alert therefore starts only with a rise against the mean of 80 to 160 s ago.
- **Failed attempt:** The first version compared with the lowest of those epochs, and kept an alert for as long as the baseline was exceeded. An independent model that reviewed it got false alerts from the sampling error of a steady /16, and one that never ended during a daily rise. A rise now needs about 1,250 samples in an epoch, and a fall of the same size ends the alert. An allowance in standard errors was rejected, because a prober could measure it.
- **Cost:** A spoofed flood of a region is still learned if it grows by less than about 1,000 packets a second each second, or has fewer samples: at 1 in 4,096, it needs 500,000 packets a second. Far above 3,000 ordinary samples a second of one vector, sampling error can still raise an alert. Each busy region and vector takes two more baselines.
- **Test:** `missed_floods::region_alerts` in `sodalis-detect`.
