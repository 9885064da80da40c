# goflow2's large sFlow intervals were discarded

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Samples at 1 in 131,072 counted as unsampled.
- **Cause:** The field `type` was not read.
- **Fix:** It selects sFlow's test of plausibility.
- **Cost:** None.
- **Test:** `file_variants::goflow2_sflow_keeps_its_interval_and_ip_flags_are_no_fragment_offset` in `sodalis-flow`.
