# A cancelled command could load its list after the withdrawal

- **Found by** the seeded test of transitions, once in about 500 steps on an overloaded machine.
- **Symptom:** nftables kept its rules after a restart that had removed the output. The run left no log, so the cause follows from the code.
- **Cause:** an exit killed only the command's first process. Behind `sh -c`, its `nft` ran on at idle priority, and could commit after the withdrawal's.
- **Fix:** a command has a process group of its own, which is killed if the command is cancelled or times out.
- **Not fixed:** a descendant of another user, as behind `sudo`, or on another machine.
- **Test:** `transitions::exit_kills_the_descendants_of_a_running_command` in the `gateway` tests.
