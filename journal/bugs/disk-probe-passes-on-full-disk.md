# The disk probe passed on a full disk

- **Found by** an independent model that checked a record of clients' requests. In one run, a node with a full disk stayed healthy for 20 s.
- **Cause,** by reading: the probe truncated and rewrote one file, so it reused that file's block and inode. The node became unready only when its Raft log had to grow.
- **Fix:** the probe removes its file, and creates a new one each time.
- **Test:** `node_that_can_only_overwrite_files_is_not_ready`. The finder's run was not repeated.
