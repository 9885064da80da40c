# A gateway does not start with a clock from before its certificate (open)

- **Found by** an independent model that checked the core under faults.
- **Symptom:** with a clock 30 days behind, it exits with `CertNotValidYet`, and the member is absent. Nothing is lost or wrong.
- **Cause:** certificates are checked against the wall clock, and the groups' time comes over TLS.
- **Why no fix is safe:** before its first handshake, the wall clock is a gateway's only evidence that a certificate has expired or an authority
  has been removed. With a clock that is ahead, it has the same input as with certificates that have really expired. With one that is behind,
  it could use its own certificate's start instead, but would then send shares to the holder of any key that has expired or been revoked
  since, for up to two years. The groups' time cannot decide, because it would come from those holders. The exit costs one member's votes, visibly.
- **Test:** only `reproductions/core/gateway-clock-outside-certificates.py`.
