# Full links got healthy nodes demoted

**Fixed for full links. Open for nodes that lack CPU time.** Release 0.4.0 has it too.

- **Found by** the simulations of [slow links](overload-seals-without-members.md).
- **Symptom:** at 70 Mbit/s, 2 of 10 seeds demoted nodes during the evaluation. Their shards moved over the full links, and the epoch timed out.
- **Cause:** a probe's transfer ended at its timeout on every node. A node whose first round trip had met the queue reported that time as delay, 25 ms, and the others as rate, with a delay of 7 ms. Each resource was compared only with its own median.
- **Fix:** if over two thirds of a late epoch's round exceed an acceptable link duration, both link limits rise to three times that excess.
- **Failed attempt:** the median instead of two thirds. A healthy node that probes a slow one can exceed a limit too, so a node with a delay of 60 ms kept its shards, and a lossy leader's epoch took 3.2 s.
- **Cost:** while the links are full, a node with up to about 100 ms of delay is demoted only by the next round between epochs.
- **Still open:** where each message waits for a core, the mean round trip varies from 45 to 180 ms among equal nodes. Adding the overload allowance to the limit was rejected on paper, because a link that [drops large packets](large-packet-drop-keeps-shards.md) shows the same delay.
  `first_epoch_under_an_excessive_load_is_published` is an expected failure.
- **Tests:** `congestion_of_most_links_during_an_epoch_demotes_only_a_far_slower_node`, and `links_that_need_over_an_epoch_for_the_uploads_carry_every_second_epoch` at six rates.
