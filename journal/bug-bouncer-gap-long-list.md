# Extensions unblock sources at the firewall bouncer (open)

- **Found by** an independent model that checked the connectors.
- **Symptom:** with 30,000 entries, about 4,900 listed sources were missing from the kernel's set, for up to 49 s.
- **Cause:** the bouncer ignores a ban for an address in its set, so an extension is a deletion and a new ban. It applies all
  deletions first, and version 0.0.25 reads its whole set before each 200 changes. In `nftables` mode its sets also hold no ranges.
- **No fix.** Every extension leaves a gap of at least one read of the set, whatever the response. These were rejected on paper:

  | Option | Fault |
  |---|---|
  | Bans that outlast their entries, ended by deletions | A dead gateway leaves spoofable addresses blocked for hours |
  | At most 200 extensions a poll | 30,000 entries need 500, so the others lapse |
  | Extend only in the last 30 s, without repeating the deletion | Less work, but the same gap for a burst, and a short outage of the gateway drops bans |

- **Tests,** expected to fail: `extension_of_a_long_list_unblocks_no_source`, `firewall_bouncer_bans_a_whole_range`.
