# At the memory limit, some forged addresses stood out from their range

- **Found by:** A property test of spoofed floods with little memory.
- **Symptom:** DNS answers that were spoofed within a /21 listed 38 hosts, and SYN floods within a /24 listed up to 4 scanners.
- **Cause:** Both tables dropped the lighter hosts, so the others seemed to have quiet neighbours. The flood rule spread the dropped records over the whole /16.
- **First fix:** Dropped records counted where the remaining hosts were. The table of used space first forgets all hosts that do not stand out from their /27.
- **That was not enough:** The DNS answers still listed 154 hosts at a limit of 4 MiB. A seeded test of all shapes then got one member to vote for 449 hosts of a /21, and all 512 of a /23.
- **Causes in the flood table:**
  1. The floor comes from the empty addresses of a range, or from the spread of its counts. A drop empties some addresses and widens the spread, which looks like real senders. Adding the dropped mean does not undo that.
  2. The count was of rows and not of samples, and it faded before its records would have expired.
  3. Rows of earlier epochs were dropped uncounted, and four times sooner, if the open epoch did not show their surge yet. The surges were found only once in a round of 127 tables.
- **Fix:** After a drop, the floor is also estimated from the total of the retained and dropped samples, with the heaviest sixteenth of the hosts capped. The pairs of dropped samples from one /24 measure how dense their range is,
  even if none of its hosts remains. Drops count for one to two flood windows. Earlier epochs' rows always count, the last epoch's surging prefixes keep their priority, and the surges are found again 16 times in a round.
- **Failed attempt:** Giving all rows of earlier epochs the priority of a surge. One epoch of a surging /16 then kept its ordinary long flows, which raised the pressure until the report was marked.
- **Cost:** Up to 1.5 MiB more for each family, and one more counter for each row of a shrink. The time was not measured. A real host in a /16 with dense dropped noise needs as many samples as one within that noise.
- **Test:** `spoofed_flood_beyond_the_memory_limit_lists_no_host`, and the seeded `no_memory_limit_or_fault_adds_votes_for_forged_addresses`.
