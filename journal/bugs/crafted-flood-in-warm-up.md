# An ACK flood in a warm-up gave no alert

- **Found by:** An independent model that tested the clients, with a [flood on a full link](ack-flood-fills-link.md).
- **Symptom:** A flood of ACKs had no alert and no vote, while the same flood of SYNs had both.
- **Cause:** The flood was its exporter's first traffic. A warm-up learned everything but control packets and amplified answers.
- **Failed attempt:** Votes for crafted packets of 100,000 a second in a warm-up. That [listed steady senders](warm-up-lists-steady-senders.md), and was undone.
- **Identical records:** Tunnels, streams and requests that run from an exporter's first record on leave the records of a flood that does. They are learned, because the alternative lists them at every new router.
- **Partial fix:** UDP of one length whose ports are both random now gets votes in a warm-up. The listed steady senders had one fixed port, as every client and server has.
  `udp_flood_that_runs_in_a_warm_up_is_listed_only_if_both_ports_are_random` shows both sides.
- **Open:** Any other flood is learned, whether it is crafted or, as in the report, repeats 20 flows for each bot like the ACKs of downloads. After 30 s of other records from its exporter, it is announced.
- **Test:** `flood_of_crafted_packets_that_runs_in_a_warm_up_is_listed` is an expected failure.
