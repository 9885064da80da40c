# A short sFlow frame length hid amplification

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Reflectors had no vote, and uploading clients had one.
- **Cause:** The frame length was trusted over the IP length.
- **Fix:** The IP length replaces a shorter frame length, also in IPFIX packet reports.
- **Cost:** None.
- **Test:** `partial_fields::frame_length_below_the_ip_length_is_replaced` in `sodalis-flow`.
