# A new consortium could stop for good after its first epoch

- **Found by** CI: in the test of the alerts, `m01` served no result for 120 s. Under load, one of about 40 repetitions showed it.
- **Cause:** The first epoch had closed before the groups started, and failed some seconds later. By then all three had voted on the second. One group's ledger got the first entry before its replicated state did, so it counted as restored. The other two had signed the second result, so it waited for the gateways' uploads. Gateways upload only if two groups are restored.
- **Fix:** A restored group does not wait for gateways if both others are intact: every entry needs the signature of one of them. If both have continued, but one may have old disks, it waits for the gateways' ledger ends, and not for uploads.
- **Failed attempt:** Pausing processes at random during 15 starts did not show it.
- **Test:** `new_group_that_misses_the_first_entry_signs_the_result_that_the_others_have_signed`. For old disks, `single_restored_group_waits_for_no_upload_beside_a_restarted_group`.
