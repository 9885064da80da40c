# An ACK flood in a warm-up gave no alert

- **Found by:** An independent model that tested the clients, with a [flood on a full link](ack-flood-fills-link.md).
- **Symptom:** A flood of ACKs had no alert and no vote, while the same flood of SYNs had both.
- **Cause:** The flood was its exporter's first traffic. A warm-up learned everything but control packets and amplified answers.
- **Failed attempt:** Votes for crafted packets of 100,000 a second in a warm-up. That [listed steady senders](warm-up-lists-steady-senders.md), and was undone.
- **Identical records:** Tunnels, streams and requests that run from an exporter's first record on leave the records of a flood that does. They are learned, because the alternative lists them at every new router.
- **Second failed attempt:** Votes only for UDP of one length whose ports are both random. It listed 20 such bots from the first epoch on. An independent model that reviewed it got a steady SIP trunk with 20,000 calls published, whose
  sampled ports look as random. It was undone, and `voice_relay_with_many_calls_is_learned_in_a_warm_up` has that sender.
- **Open:** The flood is learned, whether it is crafted or, as in the report, repeats 20 flows for each bot like the ACKs of downloads. After 30 s of other records from its exporter, it is announced.
- **Test:** `flood_of_crafted_packets_that_runs_in_a_warm_up_is_listed` is an expected failure.
