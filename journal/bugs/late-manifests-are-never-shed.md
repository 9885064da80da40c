# With late manifests, every epoch behind a long evaluation failed

**Fixed.** Release 0.4.0 has it too.

- **Found by** the runs with 2,000 members on [separate machines](../four-groups-on-machines.md#the-misses).
- **Cause:** an epoch was shed only after it had waited 7.5 s. Its predecessor times out 10 s after its close, so an epoch whose manifest took over 2.5 s never waited that long.
  It started with 10 s left, timed out too, and did the same to the next.
- **Fix:** behind an evaluation that is about to time out, a wait of 5 s suffices. The next epoch then starts at its own manifest.
- **Cost:** an epoch that would have needed under 10 s fails if its predecessor alone needed more, and was busy all the time.
- **Not done:** a shorter wait would also shed the epoch after an outage. The fix was not run on real processes.
- **Test:** `epoch_with_a_late_manifest_is_shed_only_behind_a_long_evaluation_that_times_out` in `sodalis-protocol`.

## Manifests after 4.5 s

Those epochs waited under 5 s, so the chain of timeouts remained. An epoch is now also shed behind an evaluation that took the slot at its own predecessor's deadline, kept the nodes busy, and times out. It would get no more time than that one.
Shedding behind every long evaluation was tried first, and also failed the epoch after a group's outage. So two epochs time out before one is shed.
The test is `epoch_is_shed_behind_an_evaluation_that_started_at_its_predecessors_deadline_and_times_out`.
