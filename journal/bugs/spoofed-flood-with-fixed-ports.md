# A spoofed flood with fixed ports listed its forged addresses

- **Found by:** An independent model that tested the detector.
- **Symptom:** A ping flood that was spoofed within a /20, and DNS answers that were spoofed within a /16, published about 7,000 forged addresses.
- **Cause:** A record with more than 4 samples bypassed the noise floor, because a random address was assumed not to recur within a flow. With ICMP,
  fragments or fixed ports, all packets of one forged address are one flow.
- **Fix:** The floor counts draws of an address, however they are grouped into records. One record stands out only in sparse noise, and only with the
  samples of as many draws as the floor has. A tool that sends a burst from each address is recognized by the common divisor of its records. Counts that
  vary more than Poisson counts over more than a whole /24 raise the floor.
- **Failed attempt:** Taking the median of a block's short records for the burst also hid 200 real bots of one /24, each with one short record an epoch.
- **Same records:** Heavy flows of equal size from every address of a /24 are still listed, although a tool that takes its addresses in turn leaves them too.
  So are bursts of varying length from random addresses, which are the records of real senders of short flows.
- **Regression:** An independent model that tested the fix found that 96 real UDP flooders in three /27s got no vote at any level, because sampling makes equal flows as uneven as
  random draws. A heavy record now bypasses the floor again in a range below a /24, and in a single /24 whose kind of traffic gives the /24 no vote. A flood that is spoofed within
  such a range lists its hosts, as in 0.4.0. `sampled_flooders_that_fill_small_ranges_are_listed` shows it, and the spoofed /27 became an expected failure.
- **Cost:** Real bots that fill a /24 and whose samples vary like random draws list at most their /24, now also with flow records. UDP bots that fill a /23 get no vote. The scores on real traffic are unchanged.
- **Test:** `spoofed_flood_with_fixed_ports_lists_no_host`, `spoofed_flood_that_repeats_each_address_lists_no_host` and
  `real_flooder_within_a_flood_with_fixed_ports_is_listed`.
