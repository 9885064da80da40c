# The alert of a varying flood of a /16 outlasted it during a daily rise

- **Found by:** An independent model that reviewed the [ordinary levels of regions](region-alert-follows-gaps.md), which caused it.
- **Symptom:** Results stated a flood 710 s after its end. Without a rise, a flood between 180,000 and 380,000 packets a second lost its alert for a minute.
- **Cause:** The level followed each change below half a threshold, and each larger one pulled it back towards its value at the flood's start. So a flood's slow swings became ordinary, and the daily rise became flood.
- **Fix:** The level follows the total only after 120 s without a change that is faster than a daily rise. Until then it keeps its last slope. Nothing pulls it back.
- **Options:** A model of this rule alone ran 900 random floods of ten kinds. The table counts those with over 30 s of a missing or a false alert.

  | Rule | Missing | False |
  | --- | ---: | ---: |
  | The old one | 53 | 105 |
  | Follow only after 120 gradual seconds, and keep learning until the flood reaches the older buckets (chosen) | 19 | 68 |
  | The same without that learning | 16 | 82 |
  | The chosen one, with the growth limited to that of the total's maximum | 15 | 75 |
  | The chosen one, with each new slope applied to the time before it | 20 | 73 |

  The model's chosen row ended the learning after 80 s instead of at the first fast change. On other floods, pulling back towards a projected level changed 122 and 85 only to 119 and 70. Of 47 cases of the reviewer's comparison with `evaluate`, 5 are better and none is worse.
- **Regression:** An independent model that reviewed the fix showed that the slope absorbed a running flood if the rise stopped, for 42% of 150 epochs. The level now grows at most half a threshold more than the total's maximum.
  `alert_of_a_varying_flood_lasts_after_the_daily_rise_has_stopped` shows it.
- **Open:** The total does not show a rise that begins while the flood varies, or that goes on while such a flood weakens. `alert_of_a_varying_flood_ends_if_a_daily_rise_begins_during_it` is an expected failure.
- **Identical records:** In that test, the total after the flood's end is 250,000 packets a second above the level, and rises slowly. A flood that weakens to that rate and then grows beside steady traffic gives the same total in every epoch,
  and both have only light random sources. So a rule that ends the first alert ends the second.
- **Why it is not undone:** Without alerts for regions, a [spoofed flood of 19 Gbit/s](spoofed-region-flood-is-learned.md) has none, and hides real bots for an hour. An alert that lasts too long lists nobody.
- **Test:** `alert_of_a_varying_flood_ends_during_a_daily_rise` and `alert_of_a_region_follows_each_kind_of_varying_flood`.
