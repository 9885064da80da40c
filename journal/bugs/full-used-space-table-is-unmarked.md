# Full tables of used space dropped scanners without a mark

- **Found by:** An independent model that tested the detector. The table of ACK sweeps was found by reading.
- **Symptom:** While spoofed SYNs filled the table of hosts, 50 scanners had no vote, and the result said `truncated: false`.
- **Cause:** A refused or evicted host counted only towards a warning, or not at all.
- **Fix:** The report is incomplete for a scan window after the table has lost an attempt, and in each epoch in which a bare segment had no room. Evicted hosts count in the warning.
- **Rejected:** Marking only if a refused record was no part of a spoofed flood. A prober that fills the table just before a close would learn whether an ordinary client arrived in that time.
- **Cost:** A spoofed flood, or a crowd of new HTTPS clients, beyond the table's capacity makes reports incomplete for 600 s.
- **Test:** `report_is_incomplete_while_the_window_lacks_probes_of_used_space` and `report_is_incomplete_if_a_sweep_has_no_room`. Two older tests filled this table and expected no mark. `flood_beyond_the_memory_limit_releases_only_real_sources` now expects it, and the test of the destinations' table turns `scan_used_space` off.
