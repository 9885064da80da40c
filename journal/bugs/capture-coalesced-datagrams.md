# Coalesced frames lost all but their first datagram

- **Found by:** An independent model that checked flow formats.
- **Symptom:** A capture with segmentation offload gave a third of its records.
- **Cause:** Each payload was decoded once.
- **Fix:** Payloads are split by each protocol's own lengths.
- **Cost:** None.
- **Test:** `file_variants::frame_with_several_datagrams_yields_each` in `sodalis-flow`.
