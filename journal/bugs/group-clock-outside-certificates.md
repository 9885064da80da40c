# One group's clocks outside the certificates' validity failed every epoch

- **Found by** an independent model that checked the core.
- **Symptom:** after a step of 3 days back or 800 days ahead, any new connection failed. Every epoch failed, or the member was absent, while all processes were healthy.
- **Cause:** handshakes, open connections and the set of authorities used the wall clock. So a backward step also revived removed authorities.
- **Fix:** `TrustClock` takes the later of the wall clock and its time before the step, continued by the monotonic clock. Two groups that answer a request from after
  the step can lower it, but not below the earlier of the two. A collector asks its gateway. A process whose own certificate has expired by that time is unhealthy.
- **Rejected:** the groups' time alone, because two wrong groups could revive a certificate at any process. The monotonic clock alone, because it stops in a suspension.
- **Open:** a forward step looks like a suspension, so it holds until the answers arrive. Without open connections they never do, and accepting expired
  certificates to get them would let their holders decide. Likewise, two groups that are behind can refute a real suspension.
- **Cost:** a learner polls the other groups while a step of its clock is unconfirmed.
- **Tests:** `sodalis-net/src/tls/tests/clock_steps.rs`, with one expected failure, those of `trust_clock.rs`, and `reproductions/core/group-clock-outside-certificates.py`.
