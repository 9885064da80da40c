# One in 256 IPv6 neighbours of a victim counted as flooded

- **Found by:** An independent model that tested the detector.
- **Symptom:** Light name servers of a resolver in another /64 of the victim's /48 were published.
- **Cause:** The key of an address has only the XOR of its bytes.
- **Fix:** Each key also finds the address that has most of its packets, and only that one is the target. The keys are saved, so they stay as they are.
- **Cost:** Of two flooded addresses with one key, the lighter one's senders must reach their own load.
- **Test:** `ipv6_flood_lists_no_sender_to_any_neighbour`.
