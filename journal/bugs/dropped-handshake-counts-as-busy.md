# A handshake on a path that dropped large packets counted as a busy peer

- **Found by** an independent model that reviewed [the padding of probes](large-packets-get-no-tunnel.md).
- **Symptom:** a gateway that started while its paths to two groups dropped large packets opened its first tunnel after 7.3 s. With the fix, after 0.7 s.
- **Cause:** a control connection often opens only for the first probe, or again after a padded one has blocked it. The path dropped the server's certificates,
  and a peer in a handshake [counts as busy](../overload.md) for 5 s, during which no search starts.
- **Fix:** the client's first message is padded to a full packet, with ALPN names that no server selects. A busy server's kernel acknowledges it. If it is unacknowledged after 180 ms,
  the peer does not count as busy.
- **Rejected** on paper: searching during every handshake, which had opened thousands of tunnels in an overload.
- **Cost:** 1.5 kB for each handshake. With a round trip of over 180 ms, a busy peer draws searches.
- **Open:** a path that drops large packets only towards the client still looks like a busy peer, as does any such path on a system other than Linux.
  `handshake_whose_large_answer_is_dropped_is_not_taken_for_a_busy_peer` is expected to fail.
- **Test:** `handshake_counts_as_a_busy_peer_only_if_the_path_carries_large_packets` in `sodalis-net`.
