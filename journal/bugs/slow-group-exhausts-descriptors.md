# One slow group multiplied the descriptors of every node

**Fixed.** Release 0.4.0 has it too.

- **Found by** a model's review of the code, and shown by an independent model that tested under load. With 40 members, the nodes of one group ran for 30 ms in every 250 ms.
  Their descriptors rose from about 200 to over 1,000, and those of the healthy groups to over 600.
- **Cause:** each gateway took the slow nodes for lossy paths, and searched for tunnels. A search opened two connections through one node of every group before any probe had passed.
  The tunnels lost, because they ended at the same slow process, but stayed open for 45 s. A server limited only each party's connections, and not their sum.
- **Fix:** a tunnel closes as soon as no search, selection or call refers to it, and its bulk lane connects only during the last four probes.
  Each member may always have one connection for each lane. All further connections and tunnels of the members share a quarter of the descriptor limit, so files and the groups keep theirs.
- **Result:** the same run peaks at 312 descriptors in the slow group, and 243 in the others.
- **Cost:** a repeated search repeats its handshakes, where it could sometimes reuse a losing tunnel.
- **Not done:** the groups' connections have only their limit for each party. A shared one would let a faulty group take the tunnels of the others.
- **One member** can hold at most 188 shared descriptors: 60 connections, and 64 tunnels with two each. It exhausts them only under a hard limit of 752, and the systemd unit sets 65,536.
- **Tests:** `tunnels_to_a_slow_peer_get_no_bulk_lane_and_close_with_their_search`, `only_the_selected_tunnel_stays_open_and_closes_when_the_direct_path_returns` and
  `members_share_one_limit_for_tunnels_and_additional_connections` in `sodalis-net`.
