# An upgraded allowlist had no checksum

- **Found by** an independent model that checked upgrades, with `reproductions/operator/upgraded-allowlist-has-no-checksum.py`.
- **Symptom:** after an upgrade, one inverted bit still changed a prefix, and the exempt host was blocked.
- **Cause:** only a change of the list wrote format 2.
- **Fix:** the gateway rewrites a file of format 1 at its start. On a full disk it warns, and the next start or change does it.
- **Cost:** 0.2.0 cannot read the file after the first start of 0.3.0.
- **Test:** `gateway_reads_the_fixture_of_every_release`.
