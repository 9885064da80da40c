# Long SSH sessions with cumulative TCP flags counted as brute force

- **Found by:** An independent model that checked the clients.
- **Symptom:** A client with 20 sessions of 900 packets was blocked if each running total had the flags of its whole flow.
- **Cause:** Every record with SYN started a new connection. The last one, with SYN, FIN and an increase of 20 packets, looked like a whole one.
- **Fix:** A record with SYN joins the connection with its ports, unless that has ended. Long connections stay in a cache for that purpose. The decoder also clears SYN in the increase of a total
  with data, which covers a restart and a session that outlives the cache.
- **Cost:** The cache takes up to an eighth of the hosts' secret limit in addition.
- **Later:** The last delta with cumulative flags also looked like a whole connection [after a restart](restart-lists-ssh-sessions.md).
- **Test:** `split_connections_have_the_verdict_of_whole_ones`, `long_sessions_are_no_brute_force_across_epochs` and `scan_of_login_ports_evicts_no_long_session` in `sodalis-detect/tests/detection/split_connections.rs`,
  `rest_of_a_long_connection_has_no_syn` in `sodalis-flow/tests/decoding/normalization.rs`, and `reproductions/clients/cumulative-flags-list-long-ssh-sessions.py`.
