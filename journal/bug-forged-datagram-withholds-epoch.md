# A forged datagram made a member partial after every restart

- **Found by** an independent model that checked the new loss marks.
- **Symptom:** after a plain restart of a NetFlow v5 member, one IPFIX datagram of 24 bytes caused `template_lost`, and withheld an epoch of 5 members.
- **Cause:** a listener without templates wrote no file, so each start looked like [a lost disk](bug-lost-templates.md).
- **Fix:** a listener that has skipped no data in its first minute writes an empty file, and a current empty file means that no template was lost.
- **Open:** for 30 minutes after a start with an empty disk or a long downtime, a forged datagram cannot be told from a real exporter's.
- **Cost:** one write a minute. The format is unchanged.
- **Tests:** `listener_whose_exporters_use_no_templates_lacks_none_after_a_restart` in the collector's `template_file.rs`, and for the open part
  `forged_datagram_after_a_start_with_an_empty_disk_makes_no_member_partial` in `epoch_counter/tests.rs`.
