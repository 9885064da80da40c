# A replay spent its warm-up before the capture began

**Open.** The code and Rust tests named below are those of 89d3bcfe and 2b12c093, which CI failed and which are reverted. CI runs the script as an expected failure.

- **Found by** an independent model that checked the clients and formats.
- **Symptom:** with an inactive timeout of 60 s, 20 of 30 steady tunnels were published. A second router's later capture had no warm-up.
- **Cause:** records are dated by their ends, so sparse epochs precede the first export. All files of a member were one feed.
- **Fix:** each sequence of rotated files is a feed (`recording/inputs.rs`), whose warm-up starts anew in each epoch up to its first export.
- **Cost:** a flood that is running when a further recording starts falls in that one's warm-up.
- **Still open:** the export times of text files are not read, and the exporters of one file share a feed. No fix was tried.
- **Test:** those of `recording/inputs.rs`, and `reproductions/formats/replay-spends-warm-up-before-capture.py`.
