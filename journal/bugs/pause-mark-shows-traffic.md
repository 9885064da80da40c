# The partial mark after a pause depended on traffic

- **Found by** the review of privacy.
- **Symptom:** by the code, the same pause named the member only if its socket overflowed or its exporters were silent.
- **Cause:** the mark followed the drops.
- **Fix:** every pause of 0.5 s is `collector_suspended`. The default buffer holds twice that at the stated capacity.
- **Open:** after a shorter pause with a small buffer, or starvation in slices, the mark still follows the drops. Marking every delay of 60 ms
  [named healthy members](../traffic-dependence-0.4.1.md#attempts-that-were-undone), and starvation shows only under load.
- **Cost:** a process that pauses for 0.5 s and loses nothing is partial, and then has a window gap.
- **Test:** `partial_mark_after_a_pause_does_not_depend_on_traffic` in the collector's `epoch_counter/tests.rs`. `partial_mark_after_a_short_pause_does_not_depend_on_traffic` is expected to fail.
