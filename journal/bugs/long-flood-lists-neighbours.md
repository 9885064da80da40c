# A long flood listed the senders to its target's neighbours

- **Found by:** An independent model that tested the detector.
- **Symptom:** Six minutes into a DNS flood of one address, light name servers of a resolver in the same /24 were published.
- **Cause:** The address's baseline rose 16 times as fast as that of its /24. It absorbed the flood, so the whole /24 seemed to be the target.
- **Fix:** An address has the limits of its prefix, during a flood and before it.
- **Test:** `long_flood_lists_no_sender_to_a_neighbour`.
