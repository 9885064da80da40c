# Full tables of used space dropped scanners without a mark

- **Found by:** An independent model that tested the detector. The table of ACK sweeps was found by reading.
- **Symptom:** While spoofed SYNs filled the table of hosts, 50 scanners had no vote, and the result said `truncated: false`.
- **Cause:** A refused or evicted host counted only towards a warning, or not at all.
- **Fix:** The report is incomplete for a scan window after the table has lost an attempt. Evicted hosts count in the warning.
- **Rejected:** Marking only if a refused record was no part of a spoofed flood. A prober that fills the table just before a close would learn whether an ordinary client arrived in that time.
- **Failed attempt:** Marking also for refused bare segments and HTTPS clients. An independent model that reviewed it showed that 30,000 ordinary ACKs a second then mark every result, which shows their level. Those losses only warn, and remain a known issue.
- **Cost:** A spoofed flood beyond the table's capacity makes reports incomplete for 600 s.
- **Test:** `report_is_incomplete_while_the_window_lacks_probes_of_used_space` and `ordinary_bare_segments_leave_the_report_complete`. `flood_beyond_the_memory_limit_releases_only_real_sources` fills this table too, and now expects the mark.

## HTTP clients marked every report

- **Found by:** The same review.
- **Symptom:** 25,000 sampled SYNs a second to port 80 marked every result, and scanners were indeed lost.
- **Cause:** A host's only SYN stayed in the table for 600 s, unless it went to port 443.
- **Fix:** Those to port 80 move to the [compact list](slow-https-scanner.md) too, so the table holds 15 times the rate. Beyond that, and for other ports, a loss still sets the mark. The list [tells the two ports apart](web-ports-share-scan-target.md).
- **Test:** `ordinary_http_clients_mark_no_report_and_hide_no_scanner`.
