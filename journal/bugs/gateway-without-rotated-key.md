# A gateway without its member's rotated key stayed healthy

- **Found by** a model that looked for the [node's bug](node-without-rotated-key.md) in the gateway.
- **Symptom:** The member was absent from every result, and `/healthz` answered 200.
- **Cause:** The signing error was only logged, and an absence is not critical.
- **Fix:** The problem `signing_key_missing`. It depends on the configuration and the key files, not on traffic.
- **Cost:** None.
- **Test:** `missing_signing_key_is_critical` in `sodalis-simulation/tests/gateway/health.rs`, and `reproductions/operator/gateway-without-rotated-key.py`.
