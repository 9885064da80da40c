# A page that was damaged in an open database was served

- **Found by** independent models that checked the core and the clients.
- **Symptom:** after one flipped bit, a gateway served a result with another member set under the same hash, or a history that named an innocent host for good.
- **Cause:** redb verifies its checksums only when it opens a file.
- **Fix:** every database file keeps a hash of each block that it has read or written, in memory. A block that differs is an error, after which the
  file is opened, checked and replaced like any corrupt one.
- **Rejected:** checking each entry's hash, which covers neither its signatures, the keys, nor the other databases.
- **Cost:** 8 bytes of memory and one hash for each 4 KiB. The files are unchanged.
- **Test:** `page_that_is_damaged_while_the_database_is_open_is_never_returned` and `reproductions/clients/damaged-ledger-entry-is-served.py`.
