# One result that calls a scanner a reflector weakens its action (open)

- **Found by** a review of the known limits.
- **Symptom:** a host that scans and also reflects gets `rate_limit`, so its probes pass.
- **Cause:** that is intended. Probes can be forged, and a reflector is a server that customers may need.
- **Why it has no fix within the promises:** the manual promises that an entry stays a reflector while any unexpired result says so, and that only its reflected traffic is limited.
  A bot that also reflects and a server whose address is forged have the same results. So each rule that drops the first one's probes breaks a promise for the second. [An attempt](../open-scan-bugs.md#a-scanner-that-is-also-a-reflector) confirmed that.
- **Options for a release that changes the promise:** dropping only the bare SYNs of such a host would stop TCP scans and SYN floods, and leave its answers alone. It would also drop a mail server's connections, and an output that selects only `rate_limit` would drop traffic.
  Limiting its ACK or UDP floods would throttle the very answers that the action spares.
- **Test:** `outputs::scanner_that_has_also_reflected_is_still_filtered` is an expected failure.
