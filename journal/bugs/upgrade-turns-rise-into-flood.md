# The upgrade from 0.4.0 turned a daily rise into a flood of a /16

- **Found by:** The fix for [gaps in a daily rise](region-alert-follows-gaps.md), which left it open.
- **Cause:** A window of 0.4.0 has no ordinary level, so the baseline took its place. That lags a rise by over 7 minutes.
- **Fix:** Such a level starts at the highest that a rise explains: twice the baseline, but at most four thresholds above it. The complete buckets replace it after 160 s.
- **Cost:** A flood of a whole /16 that starts in the first minutes after that one restart must exceed that level.
- **Test:** `window_without_levels_turns_no_daily_rise_into_a_flood` in `region_levels.rs`.
