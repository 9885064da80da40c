# A past clock error kept a rebuilt group out

- **Found by** an independent model that checked the core.
- **Symptom:** a group once started an hour ahead, and later lost its disks. Every epoch then failed, while all nodes were healthy.
- **Cause:** a roster's generation is a time, and the other groups silently discard the statements of a lower one.
- **Fix:** a statement's receipt names the generation that the receiver keeps instead, and the leader supersedes it. It accepts no
  other configuration version from that receipt, nor a value near the overflow into one.
- **Cost:** one field in the receipt. A faulty group can make another renew its roster once for each statement set.
- **Test:** `group_that_once_started_with_clocks_ahead_returns_from_empty_or_old_disks`, `conflict_that_a_faulty_group_reports_changes_no_configuration_version`, and `reproductions/core/early-clock-error-blocks-rebuilt-group.py`.
