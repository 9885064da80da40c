# A spoofed flood of a /16 raised no alert, and was learned

- **Found by:** An independent model that tested the detector.
- **Symptom:** 2M spoofed SYNs a second over a /16 gave no alert. The baseline then hid 300 real bots for about an hour.
- **Cause:** Only a /24 or /48 could be flooded without named sources, and only an alert limits the rise of a region's baseline.
- **Fix:** A region is judged like a prefix, with its own baselines of light senders, so that a prober cannot measure those. Its total first loses, epoch by epoch, the excess of the prefixes with an alert or an override, and of the heaviest other one.
- **Rejected:** The prefix rule alone. A baseline lags by about 460 s, so a large /16 that rises by 220 packets a second each second would have an alert every evening, and the limit on its baseline would prolong it. An alert therefore starts only if the rise took at most 160 s.
- **Cost:** A spoofed flood of a region that grows by less than about 625 packets a second each second is still learned. Each busy region and vector takes two more baselines.
- **Test:** `missed_floods::region_alerts` in `sodalis-detect`.
