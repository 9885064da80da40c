# Three empty groups adopt a refused version (open)

- **Found by** an independent model that checked the operator's tools. No result appeared until a replacement version was installed.
- **Cause, by reading:** An empty node trusts its installed file, and asks only other nodes for evidence against it. Only the gateways have any.
- **Test:** `reproductions/operator/empty-groups-with-refused-version.py`, which CI runs as an expected failure.
