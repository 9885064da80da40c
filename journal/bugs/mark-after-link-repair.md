# A member was partial in the epoch after its link's repair

- **Found by** the checker's `link-delays` round, with epochs of 2 s.
- **Symptom:** `slow_link` in an epoch that began after the repair. With only delays of 0.7 to 1.5 s on collectors, that followed 3 of 120 faults.
- **Cause:** the counts really were late. In the one stall that was traced, the 4 packets of TCP's window were lost at the repair, and the
  retransmission timeout was still 2.6 s, from the delay.
- **Fix:** both ends of a collector's connections limit that timeout to 1.5 s. None of 96 such faults then had a late mark, which is a small sample.
- **Cost:** needless retransmissions on a round trip of over 1.5 s. Kernels before Linux 6.15 lack the option, and keep the stall and its mark.
- **Test:** `kernel_limits_the_retransmission_timeout_if_it_has_the_option` in `sodalis-net` checks only the option. The stall needs the checker.
