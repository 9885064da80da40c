# Spoofed bursts were listed, and two rules against that hid real bots

- **Found by:** A property test found the [listed bursts](streams-of-adjacent-sources.md). Two independent models that reviewed the fixes found the hidden bots.
- **Symptom:** A flood with a burst from each forged address listed thousands of them, if each burst had its own record, or each of its samples had. With the first rule against it, 68 of 3,000 bots in a /16 were published that each sent
  1,000 SYNs about every 15 s. After that rule was undone, one record with two bursts still hid them all. Release 0.4.0 published all.
- **Cause:** A burst counted as one draw of a spoofer as soon as two hosts had different numbers of records, or one record had a multiple of the others' samples. Any botnet meets that.
- **Fix:** The records do differ. Among n bursts of a /24, a spoofer gives n(n-1)/512 pairs the same address. Bots that return give far more, and bots that do not return give none. Bursts count as draws only if those pairs and the
  number of hosts are both within four standard deviations of chance. A burst is a short record, or adjacent single samples, so sampling and varying lengths do not matter. Heavy real senders are left out of that test.
- **Regressions:** An independent model reviewed that fix.
  - One host with short records hid 500 reflectors with long flows, because each flow counted as one burst with a wide tolerance. A long record now counts as at least two, the tolerance is below the expected pairs, and chance's
    share of the bursts must be short. `short_records_of_some_hosts_do_not_hide_long_flows` and `pulse_of_bots_whose_records_are_partly_short_is_listed` show it.
  - Real bots on 2% of a spoofed range, or a spoofer that leaves out a fifth of each /24, failed the test, so all forged addresses were listed. It now suffices that the hosts with no, one and two bursts are in the ratio of chance, which
    bots with more bursts do not change. `spoofed_bursts_beside_real_bots_or_from_part_of_each_source_list_no_forged_host` shows it. Up to a quarter of each /24 may be unused. Many bots with exactly two bursts still defeat both tests, and so does a spoofer
    with unused addresses and more than about three bursts for each of the others.
- **Identical records:**
  - Below 25 expected pairs, which are about 1,800 bursts in a /16, chance does not differ from bots that never return. Those are listed, because three members share only about one forged address of that /16.
  - One epoch in which 2% of 3,000 bots have two records is exactly 3,060 random draws. It is listed if under a sixteenth of the addresses have a burst. A pulse of real bots would otherwise be lost whole, and of forged addresses,
    three members share under one in 256. From the second epoch on, the pairs decide.
  - If every record has many bursts of varying length, none shows a burst. The first export equals that of real streams with uneven rates, which are listed within less than a /20.
- **Cost:** Real bots whose returns pass through the rate of chance get their votes an epoch later. Bots that fill a /24 and send at random times look spoofed, as they do with single packets.
- **Test:** `spoofed_bursts_with_one_record_each_list_no_host`, the seeded `randomly_spoofed_bursts_of_any_shape_list_no_host`, `real_bots_that_send_equal_bursts_are_listed` and `records_with_two_bursts_do_not_hide_real_bots`.
  `sparse_spoofed_bursts_list_no_host` is an expected failure.
- **Later:** [Bursts that last seconds](slow-spoofed-bursts.md) needed a further fix.
