# Lost datagrams started a warm-up, and so set a public window gap

- **Found by:** An independent model that reviewed the [fix for diverging sequences](diverging-sequences-start-warm-up.md).
- **Symptom:** Two line cards shared a port and a domain. After 20 losses of 4,200 records of the busy one, their member had a window gap, and after losses of 420 it had none.
- **Cause:** Each loss adds a sequence. That evicted the quiet card's as the least recently used, or expired it after 130 s, and the card returned as a further exporter. A loss that carried one router's number past another's gave it a third identity.
- **Fix:** A full table evicts the sequence with the shortest lifetime, and one that has diverged lasts for 30 minutes. A sequence that is no continuation of the next lower one takes the identity of a lower one that has stopped.
- **Cost:** A third router on that port whose numbers are slightly above those of a silent second one gets its warm-up only when the second has sent again.
- **Test:** `losses_of_a_busy_exporter_give_a_quiet_one_on_its_port_no_further_id`.
