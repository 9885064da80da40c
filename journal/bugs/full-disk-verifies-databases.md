# On a full disk, both databases were verified again at every retry

- **Found by** a model's review of the code.
- **Symptom:** in 15 s with 12 further entries, a gateway opened its two databases 20 times. Each opening reads the whole file, while readers wait.
- **Cause:** redb refuses every operation after an I/O error, so each failed commit closed the file.
- **Fix:** after a failed commit, the next ones first write a probe of 256 KiB, and fail without touching the database if that fails. One commit for each 16 MiB of the file is skipped at most, so a smaller file behaves as before.
- **Rejected:** a delay in proportion to the time of the opening, which would make the simulation depend on the machine.
- **Cost:** on a full disk, a small commit that would fit into a large file's free pages is skipped too.
- **Test:** `full_disk::large_databases_are_not_verified_again_at_each_retry_on_a_full_disk` in the `gateway` tests.
