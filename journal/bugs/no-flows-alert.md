# `SodalisNoFlows` missed a restarted gateway with a separate collector

- **Found by** an independent model that checked the clients.
- **Symptom:** `/healthz` failed with `no_flows` for 8 minutes, and no alert fired.
- **Cause:** the rule read the collector's record counter, which runs from the collector's start.
- **Fix:** it reads the gateway's own problem.
- **Cost:** none.
- **Test:** `deploy/alerts.test.yml`, and `reproductions/clients/no-flows-alert-misses-separate-collector.py`.
