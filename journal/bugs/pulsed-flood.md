# Floods in short pulses were missed

- **Found by** an independent model that checked the fix for [bursty exporters](periodic-sender.md), which caused it. 0.2.0 listed them.
- **Symptom:** 150,000 SYNs a second for 10 s in every 2 minutes were listed only in the first pulse.
- **Cause:** every recurring burst counted at its mean rate, whatever its exporter did meanwhile.
- **Fix:** a burst is averaged only if half of its excess comes from a flush (`flushes.rs`). An exporter flushes if the end times of one epoch's records span over 15 s after a silent epoch, or over 28 s without one. Records after a silence whose times say nothing count as a flush too: they end within 5 s, and last under 1 s. A record of over 16 SYNs is no client's, and does not. A partial epoch is no silence of a continuous exporter, or a collector's repeated outages would turn a flood into bursts.
- **Set aside:** the span of each destination's records. Its ordinary long flows would hide every pulse, and a prober could measure them.
- **Identical records:** an exporter that sends nothing but 480 SYN-ACKs with one timestamp each minute has either flushed a minute of one server, or seen a pulse. Neither is listed.
- **Cost:** 12 bytes more for each exporter in a batch of counts. **Still open:** behind a flushing exporter, pulses count at their mean rate, because a record's own time does not reach the detector.
- **Test:** `pulses.rs` in `sodalis-detect/tests/detection`. The three older tests of bursts sent them through an exporter that was never silent, which is now a pulse, so they use one of its own.
