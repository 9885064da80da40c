# Late counts made a scanner a client

- **Found by:** An independent model that reviewed the [handling of late records](lost-records-of-ssh-sessions.md), by reading. It was shown only in a test of the detector.
- **Symptom:** A scanner that completes one connection in ten lost its votes after a collector had delivered a backlog.
- **Cause:** Late established records were credited to their host, but late SYNs were not counted against them.
- **Fix:** Late SYNs count in that ratio, for a host that already has two. They still add no target.
- **Cost:** None.
- **Test:** `late_established_records_hide_no_scanner_whose_syns_are_late_too`.
