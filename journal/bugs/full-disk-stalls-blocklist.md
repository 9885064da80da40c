# A full disk stalled the blocklist

- **Found by** an independent model that checked the connectors, and one that checked the record of requests.
- **Symptom:** on a full disk, the list needed 30 s for each result but the newest 8, and then lacked it for good.
- **Cause:** the cache evicted an old body at its own insertion, and the consumers skipped it after their timeout.
- **Fix:** the ledger holds an awaited body for its reader, which keeps it until it is decoded and never skips it. See `history-skips-epochs-after-refill.md`.
- **Test:** `slow_download_delays_the_list_and_the_history_but_skips_no_epoch`, and the ledger's tests of awaited bodies.
