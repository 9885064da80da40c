# One damaged page discarded a gateway's whole store

- **Found by:** A review of the known limits.
- **Symptom:** After one flipped bit, the gateway had no events, and no trends from before its ledger.
- **Cause:** redb refuses a file with any wrong checksum, and the gateway then began with an empty one.
- **Fix:** The gateway reads the file's B-trees itself, and copies each row whose pages match their checksums. It then repairs what depends on the lost rows: it replays the remaining
  events, sums a lost day of trends from its hours, and moves the history and the trends back to where the ledger can supply them. Readers are told as after a restore.
- **Rejected:** Opening the file without redb's check, which panics on a damaged page, or returns its contents. Following the references of a damaged branch page: a stale page of another table would pass.
- **What the tests found:** A `source_changed` whose listing was lost made a reader keep that entry for good, so it is dropped too. A reader from the beginning was refused after the next compaction.
- **Cost:** The dependency `twox-hash`, code that depends on version 3 of redb's file format, and free disk space for the copy. Without that space, the store stays unavailable, and says why.
  If events before the last one are lost, a reader that resumes after the last id gets 410 until there is a new event.
- **Open:** A damaged branch page costs the rows below it, which for a root is its table. The page that names the tables is replaced by an older copy, if one is left, and can cost all of them.
- **Test:** `tests/salvage.rs` in `sodalis-history` damages each page in turn. `erased_root_page_costs_no_intact_rows` is an expected failure.
