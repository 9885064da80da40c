# A router that exports often replaced the rate of a slower one

- **Found by:** An independent model that tested clients and connectors.
- **Symptom:** A flood of 3M packets a second entered through a router with an active timeout of 60 s, and a tenth of it through one with 10 s. Pages, the status and results had only that tenth in five of six epochs.
- **Cause:** An alert's rate is the peak of the epochs to which the newest records have added, and each alert replaced the previous one. The slow router has not yet reported the epochs of the fast router's records.
- **Fix:** An alert keeps an earlier one whose records covered at least two epochs more, until that exporter is due again. The higher of the two rates counts.
- **Cost:** If only the slow router's part ends, the rate falls one export interval later. If the fast router's part grows beyond the whole earlier rate, the rate lacks the slow part until its next export.
- **Test:** `fast_exporter_does_not_replace_the_rate_of_a_slow_one_until_that_is_overdue`, which failed without the fix. `falling_rate_of_one_exporter_shows_with_its_next_record` guards the other side.
