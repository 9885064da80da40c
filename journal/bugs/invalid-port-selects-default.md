# A receiver's mistyped port selected the default port

- **Found by** an independent model that tested the connectors.
- **Symptom:** with `http://host:80800/hook`, the events and the bearer token went to port 80, without a problem. Syslog used port 514.
- **Cause:** the URL type accepts any text after the colon, and reports no port for it.
- **Fix:** a `url` is refused if text follows its host that is no port.
- **Cost:** none.
- **Test:** `contradictory_settings_are_refused_with_their_cause`.
