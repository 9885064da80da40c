# A separate capture inherited an old interval

- **Found by** an independent model that reviewed the decoders, with `reproductions/formats/separate-capture-inherits-interval.py`.
- **Symptom:** an unsampled capture showed a false flood beside a sampled one from 20 minutes earlier. An old template also replaced the capture's own first one.
- **Cause:** [rotated files](rotated-capture-loses-templates.md) shared their definitions across gaps of 30 minutes.
- **Fix:** after a gap of over 125 s, only the templates remain that the later files do not define.
- **Cost:** an exporter that is silent for that long at a rotation needs another announcement. A change within a shorter gap is a [silent one](stale-sampling-interval.md).
- **Tests:** `interval_applies_to_other_files_unless_the_capture_was_interrupted` and `capture_after_an_interruption_prefers_its_own_template` in `sodalis-testbed`.
