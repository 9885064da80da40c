# An error advised deleting a gateway's data, and pages contradicted each other

- **Found by** an independent model that reviewed the fixes of the procedures, and by one that listed the promises.
- **Symptom:** after a typo in `member`, the start said that the data directory was another party's, and advised emptying it. That would have deleted the allowlist, the receipts and the events.
  The manual also gave a node 1 Gbit/s on one page and 2 on another, said that `status` fails for any group without a leader, and omitted the thresholds and the hold of flood votes from P3.
- **Cause:** the check cannot know which of the two settings is wrong. The pages predate the fourth group and the flood detector.
- **Fix:** the error names both settings, and advises no deletion. The pages say what the system does.
- **Test:** `config_checks.rs` has the refusal. The wording has no test.
