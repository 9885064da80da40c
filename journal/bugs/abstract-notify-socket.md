# An abstract `NOTIFY_SOCKET` got no watchdog notification

- **Found by** an independent model that tested the public interfaces.
- **Symptom:** with `NOTIFY_SOCKET=@name`, nothing arrived.
- **Cause:** the library took every value for a path.
- **Fix:** the gateway sends the datagram itself, without blocking.
- **Cost:** none.
- **Test:** `notification_reaches_a_path_and_an_abstract_name`.
