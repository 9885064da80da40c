# A restart joined two listings of one source

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** a source that expired and returned during a stop had no events, and `since` was that of its earlier listing.
- **Cause:** only expired epochs were replayed, and `first_epoch` was restored without regard to the stored expiry.
- **Fix:** a start replays every missed epoch, and restores `first_epoch` only for a listing that had not expired.
- **Test:** `source_that_expires_and_returns_during_a_stop_has_two_listings`.
