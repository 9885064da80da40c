# An error response crashed the firewall bouncer

- **Found by** a model that ran the gateway's tests on overloaded cores.
- **Symptom:** the bouncer ended with a nil pointer dereference at a 503 during a gateway's catch-up, and applied no further change.
- **Cause:** its client formats an error from the field `message` of a JSON body, without checking that it exists.
- **Fix:** every error has `message` beside `error`.
- **Test:** `firewall_bouncer_survives_an_error_response`.
