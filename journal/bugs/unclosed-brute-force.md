# Brute force without FIN or RST was missed

- **Found by:** An independent model that reviewed the [fix for cut sessions](cut-ssh-sessions.md), which caused it.
- **Symptom:** A host with 4 unclosed connections an epoch to 20 servers was never reported. Neither was one whose key exchange a timeout cut into a record of its own. 0.2.0 reported both from the fourth epoch.
- **Cause:** A connection counted only at its FIN or RST, and one record of large packets excluded it.
- **Fix:** Short connections that have been idle for 90 s count when their host has 3 of them to one server, and leaves another open to it. A third of a connection's packets may be in records of large ones.
- **Failed attempt:** Counting all idle connections whenever their host left another open reported a client with one idle session to each of 20 servers.
- **Cost:** That attacker is reported from its 23rd epoch. A client that keeps 3 short sessions idle on each of 6 servers and opens more leaves its records, and is reported.
- **Still open:** Up to 3 unclosed connections to each server are the records of idle sessions, so neither is reported.
- **Test:** `brute_force_without_fin_or_rst_is_reported_after_the_idle_timeout`, `cut_connection_counts_if_few_of_its_packets_are_large` and `two_idle_sessions_to_each_server_are_no_brute_force`, in
  `sodalis-detect/tests/detection/used_space.rs`, and `reproductions/detection/unclosed-brute-force-is-missed.py`. `brute_force_with_one_unclosed_connection_to_each_server_is_reported` is expected to fail.
