# The snapshot stream changed without a new version

**Fixed** before any release had it.

- **Found by** comparing the code after 0.4.0 with that release, for formats that had changed in place.
- **How it would have shown:** `sodalis backup` of one release misreads `/v1/snapshot` of a gateway of the other, which happens between the installation of a package and the restart.
- **Cause:** the fix of a panic on malformed rows had replaced redb's encoding of a row by postcard, and kept the format number 3.
- **Fix:** the stream has 0.4.0's encoding again. `encodings.rs` checks each key and value before redb decodes it, so the panic stays fixed.
- **Rejected:** a format 4 with a reader for format 3. That reader would need the same checks, and 0.4.0's command would refuse a newer gateway.
- **Cost:** none. A table with a new type does not compile without a check.
- **Test:** `snapshot_stream_has_the_encoding_of_release_0_4_0` and `snapshot_with_a_malformed_or_oversized_row_is_refused` in `sodalis-history`.
