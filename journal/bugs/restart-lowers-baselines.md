# A restart or a collector's outage lowered the baselines

- **Found by** an independent model that checked the core.
- **Symptom:** after one restart, a /24 with 3M packets a second in records of 60 s stayed flooded, and its new clients were published.
- **Cause:** a long record counts in five more epochs. Those lack it after any loss, yet counted as whole.
- **Fix:** no baseline falls in the minute after a restart or a partial epoch.
- **Cost:** a member that is partial once a minute keeps the baselines of its busiest time.
- **Test:** `lost_long_flows_lower_no_baseline` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
