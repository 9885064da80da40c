# A gateway served connections of other members and of groups

Found by an independent model that checked the security guards.

**Symptom.** `collector_listen` answered the pings of 64 connections of another member, and of 300 of a group.

**Cause.** It had a node's verifier, which accepts every party. Only the methods were restricted.

**Fix.** A member's server refuses another party's certificate in the TLS handshake.

**Cost.** None.

**Test.** `server_of_a_member_completes_only_its_own_handshakes` in `crates/sodalis-net/src/tls/tests.rs`.
`each_method_admits_exactly_its_callers` now expects a refused connection where it expected a refused call.
