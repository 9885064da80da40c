# A flood made a member partial on a sufficient link

- **Found by** an independent model that [checked the marks](traffic-dependence-review.md) for a dependence on traffic.
- **Symptom:** in virtual time, five links of 41 to 60 Mbit/s with delays of 50 to 250 ms had `slow_link` during a flood, and not before it. So a sender could
  make the member partial. 0.2.0 has no such cause.
- **Cause:** the raised rate overshoots the link. The frames then halve, and one second carries under 80% of the configured rate.
- **Fix:** while the rate is raised, the link is slow only after 30 s without one second at 80%.
- **Cost:** such a flood makes the upload late or absent, as on any link that it exceeds. So does a link that slows during a flood, for up to 30 s.
- **Test:** `flood_names_no_member_while_its_link_carries_the_configured_rate` in the collector's `link.rs`.
