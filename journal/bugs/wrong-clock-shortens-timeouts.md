# A wrong clock at a start shortened nftables timeouts and exemptions

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** during an outage, a clock 40 s ahead loaded timeouts 40 s short. A clock an hour behind lost a confirmed exemption of 30 minutes.
- **Cause:** the first synchronization is no step, so nothing that had used the wall clock was corrected.
- **Fix:** rules with timeouts are loaded again once the clock has moved by over 1 s. An exemption from before the synchronization moves with the clock, and is stored again.
- **Rejected:** refusing temporary exemptions until then, because an outage is when operators need them.
- **Limit:** a process that ends before it is synchronized leaves the wall clock's times, since nothing tells its error.
- **Tests:** `nftables_is_loaded_again_once_the_clock_is_synchronized`, `exemption_that_is_added_under_a_wrong_clock_keeps_its_duration`.
