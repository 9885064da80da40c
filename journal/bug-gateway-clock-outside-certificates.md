# A gateway does not start with a clock from before its certificate (open)

- **Found by** an independent model that checked the core under faults.
- **Symptom:** with a clock 30 days behind, it exits with `CertNotValidYet`, and the member is absent. Nothing is lost or wrong.
- **Cause:** certificates are checked against the wall clock, and the groups' time comes over TLS.
- **Not attempted:** starting anyway would not help while the groups' certificates fail the same check, and a handshake without the check
  would trust expired ones.
- **Test:** only `reproductions/core/gateway-clock-outside-certificates.py`.
