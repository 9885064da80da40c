# Two groups that started first with fast clocks spent future epochs

- **Found by** an independent model that checked the core.
- **Symptom:** 10 minutes of future epochs became final, although the third group and all gateways had the right time.
- **Cause:** one other group's answer confirmed a starting voter's time.
- **Fix:** it takes both other groups, or most gateways.
- **Cost:** after an outage of over 20 s, two groups alone fail no epoch until five gateways, or most, report their time.
- **Test:** `two_groups_that_start_first_with_clocks_ahead_spend_no_future_epoch`, and `reproductions/core/late-third-group-fails-future-epochs.py`.
