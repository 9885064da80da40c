# An overflow removed later votes without a loss

- **Found by** an independent model that checked the core.
- **Symptom:** after a flood had exceeded three collectors' links, results with every member lacked scanners whose first probes were still queued. They were
  not `truncated`, and the gateways showed no loss. After a steeper flood, the members were absent from eight quiet epochs.
- **Cause:** `queue_full` and `socket_full` applied only to their own epoch, although the scan window lacks those probes. And an overdue batch of up to
  1 MiB could start just before a close, or share the message that confirms it, which then waited behind it.
- **Fix:** both losses last for the scan window, which only votes secretly for `incomplete_reports`. An overdue batch leaves only after that message, and if the link carries it before the next close. The second condition alone failed the test.
- **Not extended:** `sequence_gap`. One reordered datagram in 10 minutes can cause it, so most results would be `truncated`.
- **Cost:** the vote outlasts a backlog that has been delivered. A batch that takes over half an epoch is never sent, and holds back the later overdue ones until it expires.
- **Test:** `overflow_is_a_loss_for_the_scan_window_and_no_window_gap`, which replaces a test of the old rule, `large_overdue_batches_delay_no_later_close`,
  and `reproductions/core/link-backlog-loses-later-votes.py`.
