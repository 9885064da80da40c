# One member's uploads of stored results stopped the ledger

- **Found by** an independent model that reviewed the [fix for restores](restore-loses-findings.md), which caused it. It was never released.
- **Symptom:** a member sent each node five uploads a second, each with 32 copies of an old entry and a false body of 8 KB that expands to 255 MiB. No epoch ended.
- **Cause:** a node had begun to check uploads before its head, also for results that it had, and each request got its own thread, which outlasted the request.
- **Fix:** it checks only results that it lacks, each once a request, and runs one upload or `ledger.get_omissions.v1` of a member at a time.
- **Cost:** none. A member can still occupy one thread of a node that lacks a body.
- **Tests:** `uploaded_result_is_checked_only_while_it_is_omitted` and `cancelled_job_delays_the_uploads_of_its_member_only` in `sodalis-ledger/src/restore.rs`.
