# Partial contributors opened a band that named all the others

**Fixed** from `feature_level` 2 on.

- **Found by** an independent model that tested privacy, by reading.
- **How it showed:** with 10 contributors, of which 5 had just started and had no votes, a result stated `min_members = 5`. Each of the 5 full contributors had then reported that source.
- **Cause:** the bands are opened up to half of the contributors, so that a band never covers most of them. That count included the partial ones, although `min_contributors` does not.
- **Fix:** `Configuration::count_band_contributors` gives the count to the evaluation, and to the gateway's check whether a policy's band can still be met. All groups must open the same bands, so the rule needs a feature level.
- **Cost:** a partial member now removes the highest band as an absent one does, and a list that needs that band is stale in that epoch. A consortium at level 2 cannot return to 0.4.0.
- **Tests:** `partial_contributors_open_no_band`. The same case at level 1 is an expected failure.
