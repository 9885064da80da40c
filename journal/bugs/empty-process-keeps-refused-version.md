# An empty process kept a version that release 0.3.0 had refused

- **Found by** a model that listed the known bugs.
- **Symptom:** a node or gateway with an empty data directory could not follow the ledger if its installed file ended in such a version.
- **Cause:** nothing proves that an unrecorded version was accepted, so the first start took the file as it was.
- **Fix:** a process whose history ends in an unrecorded version after the first asks the groups before it starts. It stores the history that two of them serve, if that verifies their newest entries and its own does not.
- **Rejected:** trusting the authorities of earlier versions for that query. It would also cover a refused change of authorities, but retired keys could then roll a history back.
- **Cost:** such a start waits up to 3 s while no group answers. Without an answer, it needs another restart.
- **Test:** `process_with_an_empty_disk_prefers_the_history_of_the_groups`.
