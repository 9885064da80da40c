# A restart exchanged the entries of a selection with `max_entries`

- **Found by:** An independent model that tested the clients.
- **Symptom:** 161 of 200 sources were unblocked, in a request for RouterOS and in an nftables output that gets differences.
- **Cause:** The selections were in memory only, and each process breaks ties with a new key.
- **Fix:** The gateway writes `selections-v1.json` within 2 s of a change and at its exit, and reads it at the start. A stored key alone would not do, because current entries win ties.
- **Cost:** A new file of about 20 bytes for each selected entry. It is not synced, so a power loss or a full disk can still exchange entries.
- **Test:** `full_list::restart_replaces_no_entry_that_a_request_selects` and `crash_replaces_no_entry_of_an_output_that_gets_differences` in the `gateway` tests.
