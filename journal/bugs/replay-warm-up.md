# A replay spent its warm-up before the capture began

- **Found by** an independent model that checked the clients and formats.
- **Symptom:** with an inactive timeout of 60 s, 20 of 30 steady tunnels were published. A second router's later capture had no warm-up.
- **Cause:** records are dated by their ends, so sparse epochs precede the first export. All files of a member were one feed.
- **Fix:** each exporter in each sequence of rotated files is a feed (`recording/inputs.rs`), whose warm-up starts anew in each epoch before its first export (`recording/export_runs.rs`).
  The least delay of its first records converts that time to their clock. Without times of export, the file's order shows how late the earliest records were.
- **Failed attempt:** starting each warm-up at the exporter's first record hid a flood that was all that one file held. If a file has one exporter, its first datagram now starts the warm-up, even without a record.
- **Cost:** as in a collector, a flood that is running when a further exporter or recording starts falls in that one's warm-up.
- **Still open:** a file that is sorted by end time, and has no times of export, shows no delay. Routers that a file does not name share a feed.
- **Test:** those of both modules, `reproductions/formats/replay-spends-warm-up-before-capture.py` and `replay-lists-tunnels-of-text-or-later-router.py`.
