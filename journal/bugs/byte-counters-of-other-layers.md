# Byte counters of other layers got MPEG feeds blocked

- **Found by:** A review of the [same mistake in sFlow](sampled-frames-include-link-layer.md), and an independent model that tested the clients on real processes.
- **Symptom:** With `layer2OctetDeltaCount`, `initiatorOctets`, `transportOctetDeltaCount` or goflow2's sFlow samples, 8 of 8 new video feeds got votes, against none with `octetDeltaCount`.
  With layer 2 octets, 40 bots with bare ACKs got none. With payload octets, a SYN flood had 0 bit/s.
- **Cause:** The decoders took every byte counter for IP lengths, which the rules compare.
- **Fix:** A member's decoder subtracts the link header, or adds the IP and transport headers. `sodalis decode` still prints what was exported.
- **Failed attempt:** Subtracting only the 14 bytes that the element's definition implies left all 8 feeds blocked behind an exporter that also counts the checksum. Subtracting 18 would turn QUIC's
  1,228 bytes into a crafted length behind one that does not. So the checksum and two unstated tags are subtracted only if that gives the length of video, and the checksum if it gives a padded packet.
- **Regression:** An independent model that reviewed the fix got votes for senders of ACKs with a mean of 50 bytes, which were taken for padded packets with a checksum. That now needs a byte count that is a multiple of the packet count. Segments that all have 50 bytes are still misread, because a padded ACK with a checksum has the same frame.
- **Cost:** Behind such a link layer counter, a flood escapes with lengths up to 12 bytes above those of video. It could already choose those, and video with a checksum or tags has the same frames. The review showed it with 20 of 20 bots. These templates are decoded whole, without the omission of servers' data.
- **Still open, without a possible fix:**
  - A payload of 0 bytes is an ACK with or without options. Only that difference tells a flood of bare ACKs in a few flows from fast downloads, so the decoder assumes options, and the flood gets only its alert.
  - nfdump's CSV does not say that a row comes from sFlow, so a frame of 1,362 bytes has the row of an IP packet of that length.
- **Test:** `byte_layers.rs` in `sodalis-flow`, with an expected failure for each open case. `biflow_becomes_a_record_for_each_direction` gave `initiatorOctets` IP lengths, and now gives it payload bytes.
