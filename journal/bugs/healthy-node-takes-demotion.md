# A healthy node took the demotion that a slow one needed

- **Found by** CI, after a change in consensus had shifted a simulation's random numbers. With one of three nodes at 10 Mbit/s, the result took 5.3 s instead of at most 3 s. Without that change, 2 of 40 seeds were as late.
- **Cause:** A healthy node that probes the slow one in a late epoch measured 37 ms, against a limit of 35 ms. The slow node's report had to cross its own link, and arrived later. The group's only demotion was then taken, and a result from a late epoch releases no demoted node.
- **Fix:** A result from a late epoch that is under twice its limit leaves one demotion free for each live node that has not reported that round.
- **Cost:** Such a node is demoted only after the last report, or by the next round.
- **Test:** `marginal_result_from_a_late_epoch_waits_for_the_last_report`.
