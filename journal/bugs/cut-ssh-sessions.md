# Long SSH sessions that an active timeout cut counted as brute force

- **Found by:** An independent model that checked real exporters.
- **Symptom:** With `softflowd -t maxlife=5`, a host with 20 sessions of 941 packets was blocked.
- **Cause:** A record with SYN and 11 to 60 packets counted as a whole connection, without FIN or RST. A session's records of 1 or 2 packets counted as samples, and its last as a boundary.
- **Fix:** The detector adds up the records of each connection, and counts it at its end (`used_space/connections.rs`). That also finds brute force whose first record has under 11 packets. The table shares the secret limit of the hosts.
- **Cost:** A collector forwards every established record to a login port. A connection that is never closed [counts late](unclosed-brute-force.md), and one that spans a restart of the gateway does not count.
  A first record without a duration still counts at once.
- **Test:** `long_sessions_that_an_active_timeout_cuts_are_no_brute_force` and `brute_force_that_an_active_timeout_cuts_is_reported_at_its_end`, in `sodalis-detect/tests/detection/used_space.rs`, and
  `reproductions/clients/active-timeout-lists-long-ssh-sessions.py`.
