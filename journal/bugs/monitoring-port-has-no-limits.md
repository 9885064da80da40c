# Clients without credentials could take a process's memory and descriptors

Found by an independent model that checked the security guards; the descriptors by reading.

**Symptom.** 2,000 unfinished request heads on `http_listen` grew a node from 88 to 1,002 MiB. A gateway admitted 6,000
handshakes on `collector_listen`, with a usual soft limit of 1,024 descriptors.

**Cause.** Nodes and collectors used `axum::serve`, which has no limit or timeout. Only nodes raised their descriptor
limit, and the table of handshakes ignored it.

**Fix.** Every role uses the gateway's accept loop, now in `sodalis-net`. A gateway raises its limit too, and handshakes
get at most a quarter of it.

**Cost.** 512 idle clients delay `/metrics` and `/healthz` by up to 60 s. Below 24,000 descriptors, a node admits fewer
than 6,000 handshakes at once.

**Test.** `every_role_limits_what_an_unauthenticated_client_holds` in `crates/sodalis/tests/privacy/port_limits.rs`.
