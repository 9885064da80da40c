# The kill of a cancelled command missed a child that was just starting

- **Found by** a reading of [the earlier fix](cancelled-command-loads-old-list.md), and then shown by a shell that starts 200 children.
- **Cause:** the children were listed while their parent ran. A later one became an orphan, and could load an old list.
- **Fix:** each process is stopped before its children are listed. The gateway waits up to 100 ms for that.
- **Not fixed:** a process that the command has already detached is no descendant.
- **Test:** `child_that_starts_during_the_kill_does_not_survive` in `sodalis-gateway`.
