# The HTTP ports exceeded their documented limits

- **Found by** an independent model that tested privacy.
- **Symptom:** a port kept 700 connections open, and served a request head of 45,000 bytes. The manual stated 512 and 32 KiB.
- **Cause:** the limit is 2,048 connections, and the page was outdated. Hyper checks its buffer limit only after a read.
- **Fix:** the page states 2,048, and the server answers 431 if the target and the headers exceed 32 KiB.
- **Cost:** none. Such a head is still read before it is refused, up to about 48 KiB.
- **Test:** `head_above_the_limit_is_refused`.
