# Replays with long gaps seemed to hang

- **Found by:** An independent model that checked flow formats.
- **Symptom:** Replays with gaps of 1 and 8 days did not finish within its time limit.
- **Cause:** No hang was found. Each epoch of a gap is a signed ledger entry, which takes 50 to 70 ms of CPU time in a debug build.
  A gap of one day finished in 260 s on four shared cores, with the right 8,641 results. One of 8 days advanced steadily, and was stopped.
- **Fix:** None. Moving the clock in steps of 16 epochs saved only a third of the CPU time, in one run, and was dropped. `--from` and `--until` avoid a gap.
- **Cost:** None.
- **Test:** None: the results are right.
