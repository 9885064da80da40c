# Correcting a sampling interval listed the steady senders

- **Found by:** An independent model that tested the detector.
- **Symptom:** After `sampling_interval = 1000` and a reload, 500 steady time servers were published.
- **Cause:** All rates rose a thousandfold, but the exporter kept its ID, and so got no warm-up.
- **Fix:** The ID covers each setting that changes an exporter's rates.
- **Cost:** Each change of those settings starts a warm-up, and so does the upgrade for an exporter that has any.
- **Test:** `setting_that_changes_rates_gives_the_exporter_another_id`.
