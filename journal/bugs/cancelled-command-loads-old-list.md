# A cancelled command could load its list after the withdrawal

- **Found by** the seeded test of transitions, once in about 500 steps on an overloaded machine.
- **Symptom:** nftables kept its rules after a restart that had removed the output. The run left no log, so the cause follows from the code.
- **Cause:** an exit killed only the command's first process. Behind `sh -c`, its `nft` ran on at idle priority, and could commit after the withdrawal's.
- **Fix:** a command that is cancelled or times out is killed with the descendants that `/proc` lists.
- **Undone:** a process group for each command. An independent model showed that a signal for the gateway's group then missed it, so it loaded its list after `--withdraw`.
- **Not fixed:** a descendant of another user, as behind `sudo`, or on another machine.
- **Test:** `transitions::exit_kills_the_descendants_of_a_running_command` in the `gateway` tests.
