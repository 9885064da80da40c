# A group that was down at the start of a handover refused it for good

- **Found by:** An independent model that checked administration.
- **Symptom:** The ledger never resumed, although all three groups ran.
- **Cause:** A started version needs two groups, and only that version named the successor's authority and endpoints.
- **Fix:** `TrustedHistories`: a process also connects to the parties of an installed file that extends its history. The rules of admission are unchanged.
- **Set aside:** Counting the installed file as one of the two groups. A file may hold a version that was refused, and one faulty group could then give it to a node whose ledger is behind.
- **Cost:** A node trusts the added authorities of a version that it refused as too late, until [its ledger contradicts it](refused-file-revives-authority.md). All three operators have signed them.
- **Test:** `node_takes_a_started_version_from_two_groups_at_the_endpoints_of_its_installed_file` in `crates/sodalis-ledger/src/versions/outage_tests.rs`.
