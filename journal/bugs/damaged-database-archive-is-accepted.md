# A database archive with a wrong checksum was accepted

- **Found by** an independent model that compared the product with public specifications.
- **Symptom:** one flipped bit in a `.tar.gz` database gave a wrong AS number without an error.
- **Cause:** reading stopped at the end of the tar entry, before the gzip trailer.
- **Fix:** the stream is read to its end.
- **Cost:** none.
- **Test:** `compressed_database_with_a_wrong_or_missing_checksum_is_refused`.
