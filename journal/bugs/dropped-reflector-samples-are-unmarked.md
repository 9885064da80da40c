# Reflectors were dropped at the row limit without a mark

- **Found by:** The project's checker, whose traffic exceeded the limit. The manual listed it as a limit.
- **Symptom:** Beyond the capacity for records, light reflectors got no vote, and the report was complete.
- **Cause:** Only a dropped host that already had a reflector's 2 samples set the mark. One with a single sample needs that one for its vote too.
- **Fix:** Dropping half of those samples sets the mark, if the record has a reflected vector and a surging destination.
- **Test:** `reflectors_that_are_dropped_at_the_row_limit_mark_the_report` in `sodalis-detect`.
