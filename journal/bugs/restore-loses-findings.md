# A restore lost results that running gateways retained

- **Found by** an independent model that checked the operator's tools.
- **Symptom:** a gateway with a full disk uploaded its entries first, without their bodies, and 10 of 21 results stayed missing.
  Beside an intact group with a shorter retention, two restored groups skipped 12 of 76.
- **Cause:** a node ignored uploads before its head, and a gateway stopped once a node had its last entry.
- **Fix:** a gateway that finds two groups restored asks one of their nodes for the entries and bodies that it found at no node, and uploads them. Three restored groups wait for that.
  It backfills its own ledger 5 s later, as does any process that has skipped a gap.
- **Cost:** a new procedure. If the uploads take longer, the other processes fetch those results within 5 minutes. A single restored group gets only what the other groups retain,
  because one group must not make gateways spend their uplinks.
- **Tests:** `restored_consortium_gets_the_findings_that_the_first_uploader_lacks` and `two_restored_groups_get_the_results_that_only_the_gateways_retain` in `sodalis-simulation/tests/restore.rs`.
