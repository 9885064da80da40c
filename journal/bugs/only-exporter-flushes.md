# Steady senders were a flood if a member's only exporter flushed in bursts

- **Found by** an independent model that reviewed [the flush periods](uneven-flush.md).
- **Symptom:** five NTP servers with 35,000 packets a second together were published in each flush of an exporter that flushed in every fifth epoch.
  In a test, the warm-up for long records also lasted many minutes, and learned a GRE flood.
- **Cause:** an epoch without any record counted as an outage. So the baselines and [the averaging of bursts](periodic-sender.md) saw only the bursts, unless another exporter filled the silence.
- **Fix:** such an epoch is whole if each exporter's last records were a burst of at most two epochs, and end times have shown a flush within 140 s (`flushes.rs`).
- **Cost:** pulses behind such an exporter count at their mean rate, as beside another exporter. If it stops, its baselines fall for 140 s.
- **Open:** flushes whose sampled end times span at most one and a half epochs, as without times, and long records in `replay` and `evaluate`, which skip empty epochs.
  The former are also the records of pulses to a member without other traffic, so averaging them would miss those. That was not implemented.
- **Tests:** `flushes_of_the_only_exporter_count_at_their_mean_rate`, `warm_up_of_the_only_exporter_advances_between_its_flushes`, the expected failure
  `flushes_without_times_of_the_only_exporter_count_at_their_mean_rate`, and `reproductions/core/only-exporter-flushes-false-flood.py`.
