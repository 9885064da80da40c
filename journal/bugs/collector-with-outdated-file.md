# The manual omitted a collector's copy of a new authority

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** after its member had replaced its authority, a separate collector with an empty disk exited at every start.
- **Cause:** only its data directory had that version, and no guide said to copy it to the collector.
- **Fix:** the guide has that step, and the error names it. The code cannot do without it: the collector's only peer is its gateway, which has a
  certificate of the unknown authority too. [A node](empty-disk-with-outdated-file.md) can ask the other groups.
- **Cost:** one more file to copy.
- **Test:** `reproductions/operator/collector-with-outdated-file.py`, which follows the guide after the error.
