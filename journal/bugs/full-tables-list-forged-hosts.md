# At the memory limit, some forged addresses stood out from their range

- **Found by:** A property test of spoofed floods with little memory.
- **Symptom:** DNS answers that were spoofed within a /21 listed 38 hosts, and SYN floods within a /24 listed up to 4 scanners.
- **Cause:** Both tables dropped the lighter hosts, so the others seemed to have quiet neighbours. The flood rule spread the dropped records over the whole /16.
- **Fix:** Dropped records count where the remaining hosts are. The table of used space first forgets all hosts that do not stand out from their /27.
- **Open:** The change that lists attackers who fill small ranges deleted the test. When it was restored, 17 of its 18 cases passed, but the DNS answers within a /21 listed 154 hosts at a limit of 4 MiB. The cause has not been traced.
- **Test:** `spoofed_flood_beyond_the_memory_limit_lists_no_host`, and the expected failure `spoofed_dns_answers_beyond_the_memory_limit_list_no_host`.
