# A forged datagram made a member partial after every restart

- **Found by** an independent model that checked the new loss marks.
- **Symptom:** after a plain restart of a NetFlow v5 member, one IPFIX datagram of 24 bytes caused `template_lost`, and withheld an epoch of 5 members.
- **Cause:** a listener without templates wrote no file, so each start looked like [a lost disk](lost-templates.md).
- **Fix:** a listener that has skipped no data in its first minute writes an empty file, and an empty file of any age means that no template was lost.
  Without a file, `template_lost` needs skipped data at least every 90 s since the start, so a later datagram cannot raise the mark.
  The empty file is also written 90 s after the last skipped data. Before, one forged datagram after the first start exposed every later start.
- **Open:** a sender can raise it in those first 90 s and prolong it, and can cause a window gap at any time, as in 0.2.0. No rule avoids that and
  marks every real loss: a forger can send exactly the datagrams of an exporter whose template was lost, on the disk or on the path, and the
  listener then has the same input and state in both cases.
- **Rejected:** only the secret vote for skipped data, which hides the loss of a whole exporter for up to 30 minutes. A mark for 30 minutes after
  every start with an empty disk, which withholds a new consortium's results for that long. A copy of the templates at the gateway would cover a
  separate collector's disk, but not an embedded one's.
  Continuing a loss only by streams that were seen in the first 90 s: a forger can start then too, and a real exporter that starts later would lose its mark.
- **Kept,** because the old bug was worse: it needed only a lost disk, and counted a member without records towards the minimum.
- **Cost:** one write a minute. Data that lacks its template less often than every 90 s has only a window gap.
- **Tests:** `forged_datagram_after_the_first_start_does_not_affect_later_starts`, `listener_whose_exporters_use_no_templates_lacks_none_after_a_restart` and `old_empty_file_shows_that_no_template_was_lost_and_a_corrupt_one_does_not`
  in the collector's `template_file.rs`; `missing_template_names_the_member_only_while_a_loss_at_its_start_lasts` in `epoch_counter/tests.rs`, and there for the
  open part `forged_datagram_after_a_start_with_an_empty_disk_makes_no_member_partial`.
