# Extensions unblock sources at the firewall bouncer (narrowed, open)

- **Found by** an independent model that checked the connectors.
- **Symptom:** with 30,000 entries, about 4,900 listed sources were missing from the kernel's set, for up to 49 s.
- **Cause:** the bouncer ignores a ban for an address in its set, so an extension is a deletion and a new ban. It commits all
  deletions first, and version 0.0.25 reads its whole set before each 200 changes. The gateway repeated each extension in four polls,
  and sent at once all that had become possible.
- **Narrowed.** Each row is one run with 30,000 entries, `expiry_seconds = 200`, and 5,000 extensions, sampled about every 1.8 s:

  | Change | Longest gap seen | Bouncer's CPU-s |
  |---|---|---|
  | None | 49.8 s | 46, unfinished |
  | An extension is not repeated on the connection that received it | 10.8 s | 18 |
  | Also, a long list is extended in a ban's last quarter, spread by a hash | 1.0 s; the true gap is up to 1 s longer | 19 |

  The last run was observed for 85 s instead of 55, because its extensions come later.
- **Cost:** with over 4,000 entries, bans start to lapse 30 s into an outage of the gateway, instead of 300 s. Two bouncers that share one
  connection of a proxy without `X-Forwarded-For` each miss some extensions.
- **Why the rest stays:** no response changes the timeout of an address in the set, and the bouncer's deletions and additions are separate
  transactions. So either a ban is deleted or lapses while its source is listed, or it outlasts the entry. The latter would leave spoofable
  addresses blocked after a gateway has died, which is worse. In `nftables` mode the bouncer also cuts each range to its first address, and
  a /64 cannot be listed by its addresses.
- **Tests:** `firewall_bouncer_gets_each_extension_of_a_long_list_once`, `extensions_of_a_long_list_are_spread_over_the_polls`. Expected to fail:
  `extension_of_a_long_list_unblocks_no_source`, `firewall_bouncer_bans_a_whole_range`.
