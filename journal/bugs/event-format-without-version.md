# The event and history files changed without a new format version

- **Found by** the developers, by reading.
- **Symptom:** none seen. A release that does not know the new metadata, such as the record of lost events, would ignore it.
- **Cause:** the keys have defaults, so they were added to format 1.
- **Fix:** both files have the metadata key `format`, which is 2. A file of a later format is refused, and kept.
- **Cost:** the new version. Files of 0.2.0 open unchanged.
- **Test:** `file_of_a_later_format_is_refused_and_kept`, and the fixtures of 0.2.0 and 0.3.0.
