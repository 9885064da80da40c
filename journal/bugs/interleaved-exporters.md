# Routers behind one relay port counted as one exporter

- **Found by:** The manual's known issues.
- **Symptom:** A router that was added behind a relay, with the port and domain of another, had no warm-up, so its steady senders looked new.
- **Cause:** The identity of an exporter ignored its sequence numbers.
- **Fix:** A stream keeps up to 16 sequences. A new one is a further exporter once it and an earlier one have both continued, 0.5 s apart. A loss, a restart or a reordered datagram does not meet that.
- **Limit:** The new router's records count as the earlier one's until that has sent again, and if their numbers [have recently been within 4,096](diverging-sequences-start-warm-up.md). Both still share their templates and sampling options, which `exporters_that_share_a_port_and_a_domain_keep_their_own_intervals` shows. Separate ones would discard the data of a router whose line cards have their own sequences and common templates.
- **Test:** `exporters_that_share_a_port_and_a_domain_differ_by_their_sequences` and `loss_restart_or_reordering_keeps_the_id` in `sodalis-flow`.
