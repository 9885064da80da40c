# Six faults whose fixes were written before 0.4.1 began

**Fixed.** Reviews of 0.4.0 found them, and the linked notes have their causes, fixes and costs. Each test below failed when it was run on the source of 0.4.0, at `ec810099`.

| Fault | Test |
| --- | --- |
| [A full slow scan window showed the number of scanners](../slow-scans.md) | `growing_known_hosts_shows_no_scanner_count`, `adding_new_hosts_to_a_full_window_shows_no_scanner_count` |
| [Two rules showed a /24's ordinary rate](../review-of-0.4.0.md#the-flood-rules) | `fall_of_a_raised_baseline_shows_no_ordinary_rate`, `vote_for_a_spoofed_flood_shows_no_ordinary_rate_of_light_senders`, `vote_for_a_flood_beside_a_legitimate_surge_shows_no_ordinary_rate` |
| [Light flooders were spared after a start](crowd-in-a-warm-up.md) | `light_flooders_are_listed_after_a_start_in_the_middle_of_an_epoch` |
| [Hash collisions hid reflectors](../review-of-0.4.0.md) | `data_from_a_million_servers_excuses_no_other_reflector` |
| [Ordinary traffic marked reports as incomplete](../review-of-0.4.0.md) | `ordinary_syns_to_many_addresses_of_busy_prefixes_leave_the_report_complete` |
| [Colluding members held the seal](../stragglers.md) | `members_that_deliver_one_after_the_other_hold_a_seal_at_most_twice_as_long_as_the_backlog`, adapted to that release's planner. The seal came after 10 s instead of 3 s. |
