# `propose` recommended the large layout for any processor

- **Found by** a model that listed the known bugs.
- **Symptom:** the large layout has published results of 2,000 members only on processors with AVX-512 and GFNI. A consortium of 400 that had followed the advice of 0.4.0 got no advice to return to the faster layout.
- **Cause:** the recommendation depended only on the number of members, and only in one direction.
- **Fix:** it names the processors, and recommends the default layout for up to 1,000 members. The command cannot see the nodes' processors.
- **Test:** `only_settings_below_the_recommendation_are_named`.
