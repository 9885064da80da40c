# A large overdue batch behind a small one delayed a close

- **Found by** an independent model that reviewed [the previous fix](overflow-unmarked-in-later-epochs.md), by reading. It was shown only in virtual time.
- **Symptom:** with overdue batches of mixed sizes on a link of 2 Mbit/s, the member was partial in a later epoch without traffic.
- **Cause:** only the oldest batch was compared with what the link carries until the next close, but a message takes several.
- **Fix:** all batches of the message must fit.
- **Cost:** none.
- **Test:** the cases with small batches in `large_overdue_batches_delay_no_later_close`.
