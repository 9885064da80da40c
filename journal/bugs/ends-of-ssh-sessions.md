# The ends of long SSH sessions counted as brute force in an unsampled feed

- **Found by:** An independent model that reviewed the [fix for cut sessions](cut-ssh-sessions.md). 0.2.0 has the bug too.
- **Symptom:** A client with 20 sessions of 900 packets was reported if it closed them after 10 idle minutes or a gateway's restart, or if an RST followed each FIN.
- **Cause:** A record of 1 or 2 packets of an unknown connection counted as a sample of a short one, whatever the sampling interval.
- **Fix:** A record that states an interval of 1 is no sample. Long and ended connections of such a feed need no entry in the table.
- **Cost:** An unsampled exporter that states no interval still needs `default_sampling_interval = 1`, as its warning says.
- **Test:** `unsampled_connection_counts_only_with_its_start` in `sodalis-detect/tests/detection/used_space.rs`, and `reproductions/detection/idle-ssh-sessions-are-listed.py`.
