# The endpoints of a pending version replaced the current ones

- **Found by:** An independent model that checked administration.
- **Symptom:** A restarted gateway and the tools could not reach a group, 48 hours before its move.
- **Cause:** Every caller read the newest version.
- **Fix:** `list_endpoints` gives those of the governing and the later versions. The load allowance and the number of members for paths follow the largest of them.
- **Cost:** Calls to endpoints that do not exist yet.
- **Test:** `endpoints_and_member_count_of_the_governing_version_outlast_a_pending_one` in `crates/sodalis-ledger/src/versions/outage_tests.rs`.
