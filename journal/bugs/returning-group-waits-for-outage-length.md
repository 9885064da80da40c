# A group that returned to a running one waited as long as it had been down

**Fixed.**

- **Found by** an independent model that tested the core.
- **Symptom:** two of three groups were down for 70 s, and one returned. The ledger then stood still for another 55 s, although the third group had run throughout.
- **Cause:** a starting node believed a time far past its ledger only from three groups, or after a wait. A group with a confirmed estimate could refute that time, but not confirm it.
- **Fix:** such a group confirms it too. The time is the median of at least two groups, so one faulty group still cannot advance it.
- **Cost:** a faulty group beside a starting one whose clocks are ahead no longer has to wait. Those are two faults.
- **Test:** `group_that_returns_to_a_running_one_fails_the_epochs_of_its_outage_at_once`, which fails without the fix.
