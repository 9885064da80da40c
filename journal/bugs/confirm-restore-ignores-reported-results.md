# `confirm-restore` discarded results that running gateways had reported

- **Found by:** An independent model that checked the operator's tools, as a lead.
- **Symptom:** Restored groups with a refused version could not verify the gateways' newer results, and their log suggested `confirm-restore`, after which they sign those epochs again.
- **Cause:** The command did not look at the gateways' reports.
- **Fix:** It fails, and names the members, while any gateway's last report is of a longer ledger. `--ignore-member` overrides a report, which may be false.
- **Test:** `confirmation_must_name_each_member_that_reports_a_longer_ledger`.
