# Interfaces beyond 1,024 lost their interval

- **Found by:** An independent model that checked flow formats.
- **Symptom:** A flood on a low interface index counted as unsampled.
- **Cause:** Each table evicted its lowest keys.
- **Fix:** Only the listener's total limit remains.
- **Cost:** None.
- **Test:** `options_lifetime::each_of_5000_interfaces_keeps_its_interval` in `sodalis-flow`.
