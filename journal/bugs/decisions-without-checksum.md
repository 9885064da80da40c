# A damaged `decisions-v1` was read as other bans

- **Found by** a model that followed a lead, by reading.
- **Symptom:** A file with an inverted bit gave another prefix or expiry, without an error.
- **Cause:** The file had no checksum.
- **Fix:** Format 2 has a first line and a hash. A damaged file is logged and treated as lost.
- **Cost:** A new format. Format 1 is read, and replaced at the next change.
- **Test:** `log_with_any_inverted_bit_is_refused` in `sodalis-gateway/src/http/bouncers.rs`.
