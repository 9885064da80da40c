# The flood tables evicted at public limits, and their filter had no key (partly open)

- **Found by:** An independent model that read the detector for leaks.
- **Symptom:** A simulated prober that filled the table of usual rates counted a member's 0 to 250,000 senders with an error of 25,000, against 76,000 by guessing. One that filled the table of rows counted as many NTP answers with an error of 58,000. The false positives of the filter of peers were the same at every member, so a
  prober could compute an address that is spared only if the member has a named peer.
- **Cause:** The table dropped exactly half of its rates at a public count. The table of rows compared its servers' answers, and its light hosts, with an eighth of all rows. The filter's hash was public.
- **Fix:** The count that starts a drop of rates, that which selects a kind of sender, and that which remains are independent secrets. The first prober's error is now 68,000. Servers' answers stay up to a fixed pressure, so the second only guesses. The light
  hosts are counted only for surging destinations, against a secret addend; a prober of that count did no better than guessing before the change either. Each filter has a secret key.
- **Regression of the key:** A filter that is still filling can match a suspect only later, which then started its watch late. An existing test had passed only with the public hash. Suspects outside the sample now get a watch from their first epoch on.
- **Open:** The bound on the dropped rates is one sender's rate, so a prober that overfills a partition with lighter hosts learns a typical rate. A bound that did not depend on the rates would list the dropped senders, or hide all light
  attackers. The 31-bit hash of a contact is public too, because the collectors compute it.
- **Cost:** The table holds 2.0M to 2.9M hosts instead of 3.1M.
- **Test:** `limits_show_no_ordinary_count` and `false_positives_of_a_full_table_of_peers_depend_on_the_secret`. `full_table_shows_no_rate_of_the_ordinary_senders` is an expected failure.
