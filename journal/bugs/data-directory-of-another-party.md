# A node started on another group's Raft state

- **Found by** an independent model that tested configuration changes.
- **Symptom:** the former operator of d took over b on the same machines. Its nodes waited for d1 to d3 for good, and every epoch would have failed from the version's start on.
- **Cause:** nothing in a data directory named its party.
- **Fix:** a node or gateway writes a file such as `owner-group-d`, and both the start and `config check` refuse another party's. For a directory of an earlier release, a node discards a Raft log that has neither itself nor a configured voter.
- **Rejected:** the party as a file's contents, because one flipped bit turns group a into group c.
- **Cost:** a member that changes its name needs an empty data directory, into which it can copy its backup.
- **Test:** `node_refuses_the_data_directory_of_another_group` and `voters_discard_the_logs_of_another_group`.
