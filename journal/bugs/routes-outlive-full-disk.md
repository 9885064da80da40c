# Routes never expired if their file could not be replaced

- **Found by** the developers, who noted it in `blocklist.md`.
- **Symptom:** by reading: with a full disk, blackhole routes stayed, and `--withdraw` failed too.
- **Cause:** the atomic replacement needs a new file.
- **Fix:** after that fails, the file is overwritten in place with those of its entries that are still listed.
- **Cost:** that write is not atomic.
- **Open:** [a disk that hangs](hung-output-unreported.md).
- **Test:** `output_that_cannot_be_replaced_still_loses_its_expired_entries`.
