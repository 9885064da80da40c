# A refused reload showed a webhook's secret URL

- **Found by** an independent model that tested privacy.
- **Symptom:** after a typo in a webhook's line, `/v1/status` and the log had its whole URL.
- **Cause:** the TOML parser's error quotes the line. For a value of the wrong type or an unknown variant, it also quotes the value.
- **Fix:** an error in a settings file has the line number, the column and the key, but no source text, no string of a wrong type and no URL. Hiding only the lines that start with `url` would have missed inline tables and mistyped keys.
- **Cost:** the user has to look the line up.
- **Test:** `refused_reload_names_the_line_of_a_mistake_but_no_secret`.
