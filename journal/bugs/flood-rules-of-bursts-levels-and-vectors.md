# Four defects that remain after the fixes of bursts, region levels and vectors (open)

An independent model that reviewed those fixes found these with `replay`. The code before the fixes has none of them. The causes rest on reading.

| Symptom | Cause | Expected failure |
| --- | --- | --- |
| Beside spoofed bursts from their /16, none of 500 bots was published for about a minute | A bot's own burst becomes the size of a draw | `bots_with_larger_bursts_are_listed_beside_spoofed_bursts_from_their_range` |
| A dense spoofer that leaves out .0 and .255 gets 3,384 forged addresses published | The test for uniform addresses decides for the whole /16 | `dense_spoofed_bursts_without_the_first_and_last_address_of_each_source_list_no_host` |
| The alert of a varying flood lasts over 700 s beyond its end during a daily rise | `update_level` counts the rise as part of the flood | `alert_of_a_varying_flood_ends_during_a_daily_rise` |
| A false `udp` flood follows the end of one of two reflections | `sum_reflection_ports` uses only the ports of the open epoch | None. Two attempts to show it with the detector alone failed. |

The reviewer advised undoing the rule for bursts, and keeping the other two. Of 282 cases that aimed at that rule's weak spots, 16 were better than before it, 35 lost bots, and 16 listed more forged addresses.
It stays, because the old defects need less: one record hid a whole botnet for as long as it recurred, and plain spoofed bursts listed thousands of forged addresses. A fix of the first two rows has not been tried.
An untried fix for the last row is to keep a key's reflection ports for the flood window.
