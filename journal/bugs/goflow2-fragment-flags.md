# goflow2's IP flags were read as a fragment offset

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Every packet with DF counted as a later fragment.
- **Cause:** The whole field was tested.
- **Fix:** It is masked.
- **Cost:** None.
- **Test:** `file_variants::goflow2_sflow_keeps_its_interval_and_ip_flags_are_no_fragment_offset` in `sodalis-flow`.
