# A client that fell silent in a request body kept its connection and its buffer

Found by an independent model that checked the security guards.

**Symptom.** 512 such clients held every connection of the API after 75 s, and 1.1 GiB.

**Cause.** Only a request's head had a timeout, and only responses counted against the memory budget.

**Fix.** The accept loop gives every body the same timeout of 60 s, from its last byte. The gateway charges a body's
declared length to the budget before it reads it. Without room it discards the body, and answers 503.

**Cost.** A large change of the allowlist can get 503 while slow clients hold the budget.

**Test.** `client_that_stalls_at_any_point_is_disconnected` in `crates/sodalis-net/src/http/server.rs`, and
`request_body_beyond_the_budget_is_refused` in `crates/sodalis-gateway/src/http/budget.rs`.
