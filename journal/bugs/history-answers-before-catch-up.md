# The history answered before it had caught up

- **Found by:** A rerun of the slow refill's reproduction, which failed in 4 of 5 runs after its own fix.
- **Symptom:** `/v1/history` answered 200 without the releases of results that the same gateway served.
- **Cause:** The index starts after the first blocklist, and nothing made a reader wait for it.
- **Fix:** The path waits, and then answers 503, until the index has the newest epoch of that list.
- **Failed attempt:** Opening the index earlier. Its slow first write had blocked readers, and so hidden most of the bug.
- **Cost:** No history while a lost index is rebuilt. `explain` still answers, with the period that it covers.
- **Test:** `history_answers_only_once_it_has_caught_up`, and `reproductions/backup/history-skips-epochs-after-refill.py`.
