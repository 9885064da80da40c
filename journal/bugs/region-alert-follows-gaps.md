# A gap started an alert for a /16, and a weaker flood ended one

- **Found by:** An independent model that tested the clients.
- **Symptom:** A restart, or 10 s without records, during a daily rise gave a lasting alert. A spoofed flood that fell from 2M to 380,000 packets a second was announced as ended.
- **Cause:** An alert started with a rise against the mean of 80 to 160 s ago, even if those epochs were empty. It ended with a fall by 80% of its largest step. A new exporter during a daily rise had the first effect too.
- **Fix:** Each region has an ordinary level and a slope. The older epochs count by their median, and at least as that level after a loss, in a warm-up, or if three of them are under half the baseline. During a flood, the level follows that
  median less the flood, by at most 870 packets a second each second. A change by half the threshold is a step of the flood instead. The alert lasts while the traffic exceeds the level.
- **Failed attempt:** Comparing with the level of 115 s ago after a gap. An error of a quarter in the slope then gave a false alert after a restart of 200 s.
- **Regression:** The first version added up the differences between the peak and the median. An independent model that reviewed it showed that any long record makes those positive, so a varying flood was absorbed within 15 minutes.
  The level now tracks the median itself, and each step takes back a sixteenth of its growth, so that errors do not add up. `alert_of_a_region_lasts_while_its_flood_varies_beside_long_records` shows it.
- **Second regression:** The same reviewer showed that a past flood of one /24 became the region's level, and that the rule for empty epochs then kept it for 30 minutes. Such floods are now subtracted for as long as a bucket
  has them, and that rule applies only for 160 s, to a baseline of a whole threshold. `flood_of_one_prefix_does_not_hide_a_later_one_of_its_region` shows it.
- **Format:** The levels are saved among the baselines, under keys that earlier releases never look up. A window from 0.4.0 has none, so the upgrade's own restart can still give that alert.
- **Cost:** For 160 s after a gap, a flood must also exceed the projected rise. A flood that has grown gradually, and then falls by more than its sudden rises, looks like one that ends during a daily rise.
- **Test:** `no_gap_turns_a_daily_rise_into_a_flood`, `alert_of_a_region_outlasts_a_gap_and_ends_with_its_flood` and `alert_of_a_region_lasts_while_its_flood_changes_its_rate`.
