# An expired certificate kept its open connections

Found by an independent model that checked the administration commands.

**Symptom.** 74 s after its certificate expired, a member still contributed and read results.

**Cause.** A connection verified its peer's certificate again only when the authorities changed.

**Fix.** Both ends also verify it at its expiry, and once an hour in case the clock has stepped. The timer is monotonic,
so a short step of the wall clock closes nothing.

**Cost.** One signature check an hour for each connection. A process whose certificate expires is cut off at once.

**Test.** `expiry_revokes_a_certificate_without_a_change_of_authorities` in `crates/sodalis-net/src/tls/trust.rs`.
