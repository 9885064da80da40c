# Three forms of a network were silently misread in lists of prefixes

- **Found by** a script that rewrites sample files as people save them, and by a model that typed further forms.
- **Symptom:** a table whose column of last addresses precedes that of first addresses gave two hosts for each network. `45.1.2.0 netmask 0xffffff00` gave one host, and `45.1.2.0/24 - 45.1.5.0/24` only its ends.
- **Cause:** the reader took a descending pair for two hosts, and the mask and the dash for descriptions.
- **Fix:** each is refused with its line number. A descending pair is refused only if it bounds one network of at least four addresses, or whole /24s.
- **Test:** `line_that_may_lose_its_network_is_refused_with_its_number_in_both_kinds_of_list`.
