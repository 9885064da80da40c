# A caller used up its target's tunnel quota

- **Found by** the [review of the protocol](../protocol-review.md).
- **Symptom:** while one member drew responses through 60 tunnels, another member's tunnel to the same group timed out at that forwarder.
- **Cause:** the forwarder charged all of a group's responses to one quota, although callers decide how many there are.
- **Fix:** responses have a quota for each pair of target and caller. Charging them to the caller would let a faulty target use up its quota instead.
- **Cost:** a node can forward over 125 MB a second of one group's responses, if several callers ask for them. That group's share of the I/O threads' time is unchanged.
- **Test:** `responses_to_one_caller_leave_the_tunnel_quota_of_another` in `sodalis-net`.
