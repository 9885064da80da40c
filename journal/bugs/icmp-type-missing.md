# A missing ICMP type hid ping scans without a warning

- **Found by:** An independent model that checked flow formats.
- **Symptom:** 200 echo requests gave no probe and no fault.
- **Cause:** Port 0 was read as an echo reply.
- **Fix:** An echo request is also read from the source port. An exporter with 16 records of type 0 and no other gets the warning.
- **Cost:** None.
- **Test:** `partial_fields::icmp_type_is_read_from_the_source_port_or_reported_missing` in `sodalis-flow`.
