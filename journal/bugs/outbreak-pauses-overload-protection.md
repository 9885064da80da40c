# An overload of any three members ended the protection of all others

- **Found by:** An independent model that read the [fix for overloaded members](overloaded-member-marks-its-sources.md).
- **Symptom:** After one epoch with 70,000 sources at three other members, the reader named 93, 129 and 129 of a member's 129 released sources (IPv4 in both layouts, and IPv6). From one IPv6 network, which takes no forging, it named 102 and 129 new ones.
- **Cause:** Both adjustments of the weights paused after a result that showed an outbreak, so that real bots take turns. The weights then also left the classes for which the baselines had been learned.
- **Fix:** Released prefixes keep their factor, and an outbreak's results only add none. IPv6 networks keep a factor too, which is the same for all above 512 votes, so that they take turns among each other. All five figures are 0 now.
- **Why IPv4 networks still pause:** 70,000 scattered bots have about 34 in each /12, so the secret offsets would select the same networks in every epoch. Whoever has enough IPv4 sources forges them or has a botnet, and can scatter them anyway.
- **Cost:** A botnet that grew slowly has been released in part, and that part would keep its votes. So a compact root keeps the factor only for the oldest sources, up to a quarter of its votes. With 20,000 of 70,000 bots released before, 12 epochs of the large layout name 48,721 of them, against 57,153 with the pause. A botnet that appears at once is named as fast as before.
- **Open:** Sources that are first released during an outbreak, and those beyond that quarter, have the [leak of new sources](overloaded-member-marks-its-sources.md).
- **Test:** The two tests `overload_of_three_other_members_does_not_end_…` in `sodalis-mpc`. `released_part_of_a_growing_botnet_leaves_votes_for_the_rest` and `ipv6_networks_with_different_numbers_of_bots_take_turns` guard the other side.
