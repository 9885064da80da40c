# A contradicted group never worked again after the runbook's remedy

- **Found by** an independent model that followed the runbooks.
- **Symptom:** group d had results that a checkpoint contradicted. After its operator had moved `ledger` away, its nodes stayed fenced, and said only that they had just started.
- **Cause:** the Raft log still had the contradicted head, so the group could adopt no entry.
- **Fix:** the runbook also runs `recovery restore` on those nodes. The finder's control did that, and the group was healthy after 4 s.
- **Test:** none in the project.

The same model found that a separate collector keeps a version that the contradicted results recorded, and refuses all later ones. The runbook now deletes its stored history, which that model tested.
It also found that a node which is added after its group has moved needs the current `[voters]`, which the guide now says.
