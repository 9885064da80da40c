# A short text file listed steady tunnels

- **Found by** an independent model that reviewed [the warm-up of recorded exporters](replay-warm-up.md).
- **Symptom:** `evaluate` reported steady tunnels from 199 s of CSV without a `tr` column, with an inactive timeout of 300 s.
- **Cause:** a delay of over half the span of the end times was taken to show a file that is not in the order of export. So the warm-up ended before the recording began.
- **Fix:** a delay also counts if records that end over 10 s after the earliest one have the same, within 2 s (`recording/export_runs.rs`).
- **Cost:** a reordered file with two such delays by chance starts its warm-up up to 360 s late.
- **Open:** a file of up to 10 s has no such records, and one that is sorted by end time shows no delay.
- **Tests:** `file_shorter_than_its_delay_starts_at_its_first_export`, and the expected failure `file_of_10_s_without_export_times_starts_at_its_first_export`.
