# A reload or a router's restart doubled every baseline

- **Found by:** An independent model that tested the detector.
- **Symptom:** After a reload of `address_space`, or a new source port, a flood of 300,000 packets a second beside 400,000 ordinary ones gave no alert, for up to half an hour.
- **Cause:** A warm-up added all its feed's traffic to the baseline, which already had that traffic from the feed's previous ID.
- **Fix:** A warm-up raises a baseline at most to the total of all feeds in the same epoch. Late records of the other feeds raise that limit when they arrive. Epochs after the warm-up do not count, so a later flood cannot use it.
- **Test:** `warm_up_does_not_add_traffic_that_the_baseline_has` in `sodalis-detect`. `further_exporter_adds_its_traffic_beside_one_that_exports_each_minute` guards the opposite case.
