# A corrupt template file could decode wrong addresses

- **Found by** an independent model that read the collector's code.
- **Symptom:** none was seen. A flipped bit in a field's type or length would misread every record until the template is repeated.
- **Cause:** the file had no checksum.
- **Fix:** format 3 has a hash. A corrupt file counts as absent, so skipped data is `template_lost`.
- **Cost:** the new format.
- **Test:** `file_with_any_flipped_bit_is_refused` in the collector's `template_file.rs`.
