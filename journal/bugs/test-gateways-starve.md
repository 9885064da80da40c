# A test's gateway served nothing on a loaded machine

- **Found by** the search for [another bug](new-group-waits-for-gateways.md), in the test of the alerts.
- **Cause:** A gateway's API thread has the idle policy, with 0.3% of an ordinary thread's weight. The systemd unit gives each process a CPU share of its own, but a test cluster had one share with Prometheus and all other tests. Beside 6 busy loops a core, the test timed out waiting for a gateway's metrics. Beside 12, a request took up to over 20 s, and results were 46 s late.
- **Fix:** With `SODALIS_SEPARATE_SESSIONS`, which the cluster tests set, each supervised process starts a session, and so gets an autogroup. It is not the default, because a large cluster would then starve the machine's other programs.
- **Limit:** Autogroups have no effect within a CPU control group. A gateway that shares one with busy processes still answers slowly.
- **Test:** `started_and_restarted_processes_have_separate_sessions`.
