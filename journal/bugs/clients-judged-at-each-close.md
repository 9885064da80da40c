# The clients of a flooded server were judged again at each close

- **Found by:** The checker, whose [traffic was changed](checker-traffic-is-a-flood.md) at first.
- **Symptom:** With 100,000 sampled ACKs a second to an address under a SYN flood, a close took 1 to 2 s of CPU time. Members missed their slots, and some reports were incomplete.
- **Cause:** Any surge of a /24 kept all its records for the flood window, and each close gave every sender a verdict in three scopes.
- **Fix:** A client's verdict only casts doubt on suspects of TCP segments. One pass now adds up the hosts that could be such suspects. Unless they have the load of a flood, the other clients get no verdict. That changes no vote for segments, but their traffic can then count as a crowd around a flood of resets. The samples of a heavy client's flow in one epoch are also folded into one row.
- **Rejected:** Ignoring the vectors that do not surge. At these rates, sampling error makes the ACKs surge in almost every second epoch.
- **Measured:** The CPU time of a close with 1M samples an epoch, in one run on a busy machine, fell from 1 to 2 s to 0.16 s with 100,000 clients, and from 2 s to 0.3 or 0.4 s with 1M. It stayed at 0.2 s if every sample had another source. Learning after the close rose from about 0.2 s to 0.37 s with 100,000 clients.
- **Limit:** While new heavy clients add half a threshold to a surge of segments, all clients are judged. With 1M clients, one close in the first 80 s still took 2 s.
- **Test:** `steady_clients_of_a_flooded_server_do_not_reach_the_limit`, and the checker's `default_traffic` with its original ACKs. No test asserts the time.
