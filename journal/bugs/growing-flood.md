# Slowly growing floods were learned

- **Found by** the fix for [daily rises](daily-rise.md), which caused it. 0.2.0 listed them.
- **Symptom:** a flood that grew by 30 to 100 packets a second each second was never listed. A baseline could also rise by 35% of the threshold in 300 s, against the manual's quarter.
- **Cause:** any sender learned its usual rate below an excess of a third of the threshold. A baseline saved its unused rise in advance.
- **Fix:** a new sender is on probation, and learns no usual rate from an excess of a twelfth, as in 0.2.0. Probation ends in a warm-up, after about 10 steady minutes, or after 40 light minutes within a rise. A baseline defers the rise that its limit cuts, so it never exceeds the limit.
- **Failed attempts:** noise lets growths of 30 to 40 through in some runs, as in 0.2.0. A twentieth, and a sixteenth of a smoothed excess, were tried against that. The first listed them, but both cut the listing prober's error by 1,300 to 1,600 packets a second. A probation of 50 minutes listed 250 light servers that had started 10 minutes before a permitted rise.
- **Identical records:** senders that were ordinary for 10 minutes and then grow by under 83 packets a second each second are servers in the morning, or a patient flood. Senders that return within two days at under 4 times their usual rate are a resuming server, or a flood that was learned once. Neither is listed.
- **Comparison:** `sodalis evaluate` ran 636 floods with 0.2.0 and with the fix: constant, growing, pulsed, repeated and carpet floods of 5 vectors and 1 to 200 sources. Three shapes are listed less: a flood that doubles every 10 minutes from light sources (22 minutes later), 200 sources that together grow by 50, and sources that return at 2.5 to 3.5 times a rate that was learned before a pause. Three sources that grow by 40 were listed in 10 of 16 runs, against 13 with 0.2.0, and at 45 in every run.
- **Those three shapes:** the doubling flood is a permitted rise up to 72,000 packets a second, and then stays under 4 times the learned rate for the 22 minutes. The 200 sources are listed as in 0.2.0 at 1 in 10. At 1 in 1,000 they stay light for over
  40 minutes, like servers whose traffic before the rise was too light to be sampled. The returning ones are within the factor of 4. A sender's other records, such as data beside SYN-ACKs, would tell some apart, but [that leaks them](new-server.md). Each has a test in `known_issues.rs`.
- **Cost:** 2 bytes for each peer in version 3 of the saved window. New heavy senders that join a steep daily rise are listed once they send a quarter of the threshold, as in 0.2.0: they leave the records of a growing botnet.
- **Test:** `flood_that_grows_by_50_packets_a_second_each_second_is_listed` and `baseline_rises_by_at_most_a_quarter_of_the_threshold_in_300_seconds` in `missed_floods.rs`, and `rise_of_light_or_later_senders_lists_none_of_them` in `ordinary_senders.rs`, in `sodalis-detect/tests/detection`.
- **A slower second baseline for regions** cannot help. `spoofed_flood_of_a_region_that_grows_slowly_gets_an_alert` and `daily_rise_of_a_large_region_gets_no_alert` draw their records from one generator with the same growth. They differ only in a constant 10,000 packets a second.
- **A slower baseline for prefixes** was built, with the limit of 30 packets a second each second that 0.3.0 stated. `sodalis evaluate` ran two hours of DNS queries from random light sources to one address, rising to at most 300,000 a second.

  | Growth a second | Epochs with an alert, now | With the slower baseline |
  | ---: | ---: | ---: |
  | 20 | 0 | 0 |
  | 40 | 0 | 34 |
  | 60 | 0 | 96 |
  | 80 | 6 | 148 |
  | 120 | 153 | 237 |

  Each sample is one query from an address that does not return, which is what both a spoofer and the morning of a busy name server leave. So every alert that is gained for the first is a false one for the second, here for up to 25 minutes each day.
  Any limit leaves a slower ramp, and no rule can list a forged source, so the attempt was not kept. `spoofed_flood_of_a_prefix_that_grows_slowly_gets_an_alert` is an expected failure.
- **The other evasions** copy a legitimate sender's records field by field: a VPN's port, source port 443, MPEG's length, a data packet in 32, or an earlier life as a client. A flow record has no payload, so a rule that lists the copy lists the original.
