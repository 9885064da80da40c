# During an outage, a bouncer's bans timed out before their entries

- **Found by** an independent model that checked a record of clients under faults.
- **Symptom:** while the ledger waited, every bouncer lost 20 of 20 bans 20 s before their expiry, although it polled every 2 s.
- **Cause:** an extension is deferred until it is due, and that was checked only when the list changed.
- **Fix:** the log keeps the time at which the first deferred extension is due, and a poll after that time compares the list again.
- **Cost:** up to one comparison of the list a second, and only at a poll.
- **Test:** `deferred_extension_is_sent_while_the_ledger_waits`.
