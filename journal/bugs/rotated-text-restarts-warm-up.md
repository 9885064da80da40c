# Each rotated text file started a warm-up if the idle timeout exceeded 120 s

- **Found by** an independent model that reviewed [the warm-up of recorded exporters](replay-warm-up.md), which caused it.
- **Symptom:** with CSV files of 5 minutes and an idle timeout of 300 s, `evaluate` missed a GRE flood that began 5 s into the second file. 0.2.0 listed it.
- **Cause:** text files formed a sequence only if their records overlapped by at most 120 s.
- **Fix:** the limit grows to the delay that the order of the file's records shows, up to 360 s.
- **Test:** `rotated_text_files_share_an_input_with_an_idle_timeout_of_300_s` in `sodalis-testbed`.
