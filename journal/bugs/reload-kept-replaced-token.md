# A replaced API token kept its access after a reload

- **Found by** an independent model that tested privacy.
- **Symptom:** the reload reported success, the old token kept full access, and the new one got 401, also from `sodalis reload`.
- **Cause:** the tokens were read once, and the reload compared only their paths.
- **Fix:** a reload reads both tokens, also from new paths, and ends the streams of a revoked one. `POST /v1/reload` also accepts the token that it would put in force. The other secrets that files hold were already followed: a reload reads the webhooks' tokens, and a process watches its signing keys and certificate.
- **Cost:** a reload request with a wrong token reads the configuration, one request at a time.
- **Test:** `reload_revokes_each_replaced_token_and_ends_its_streams` and `invalid_token_refuses_the_reload_and_an_unknown_one_cannot_request_it`.
