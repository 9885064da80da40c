# Entries expired after a suspension although newer results kept them

- **Found by** an independent model that checked the record of requests under faults, in one run.
- **Symptom:** 92 entries expired and were listed again.
- **Cause:** probably that the expiry timer ran before the results of the pause had arrived. A pause reproduces that; the original run was not traced.
- **Fix:** after the time has advanced by over 3 s at once, a list that lacks closed epochs is not republished for up to 5 s.
- **Failed attempt:** a second pause within 5 s of the first got no delay. The delay now ends with the catch-up.
- **Cost:** an entry can then outlive its expiry by 5 s more.
- **Test:** `delay_follows_a_suspension_and_ends_even_if_every_check_is_late`.
