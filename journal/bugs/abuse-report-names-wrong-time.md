# An abuse report gave the time of the release, and its neighbours' activity

**Fixed,** as far as results show a host's activity.

- **Found by** an independent model that used the product as a member's network engineer. The report on a host that flooded for 20 s had a time 50 s after its last packet, and the manual said
  to identify a dynamic customer by that time. Another report accused a Telnet scanner of its neighbour's SMB scan, seen by five networks.
- **Cause:** the export took the last release for the last activity, although members repeat a vote, judge slow scanners once a window, and get records late. It also stated the labels and levels of a /24 as those of the host.
- **Fix:** each row has `last_active_after`, which with `last_seen` bounds the last traffic by the rules of that epoch. X-ARF's `timestamp` leaves out the repetition of the vote. The description and tags
  separate what the result says about the host from what it says about its /24 or /48.
- **First attempt:** it took the longer of the flood window and `vote_lifetime_seconds`. An independent model that tested the fix showed that they add up.
- **Not possible from a row:** a row merges all releases of its period. If a host was released earlier, and its newest run of releases is shorter than the hold, the estimate precedes that run. The stated period still contains it.
  Keeping the start of the run in memory was rejected, because the report would then change while its row and `report_id` stay.
- **Cost:** the tags `service:` and `vector:` have new names, and the CSV has a further column.
- **Tests:** `report_states_when_the_host_was_active_and_not_when_its_vote_expired` and `report_attributes_the_services_and_levels_to_the_prefix_and_not_to_the_host` in `crates/sodalis/tests/gateway/own_sources.rs`.
