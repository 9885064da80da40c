# With as many contributors as `min_reporters`, a result named every reporter

- **Found by** an independent model that tested privacy.
- **Symptom:** with `min_reporters = 5`, an epoch of five contributors was published, so each of them had reported every source in it. For large consortia, `propose` even recommended equal values.
- **Cause:** `min_contributors` only had to reach `min_reporters`.
- **Fix:** the commands refuse to propose or sign a version unless `min_contributors` is higher. They recommend `2 * min_reporters - 1`, as the defaults have. Requiring that value was rejected: a consortium of six members could then never use a `min_reporters` of 4. Histories with equal values still verify.
- **Still open:** a version in force keeps its values until the operators record another. Partial contributors also count for the bands, so five full and five partial contributors open the band 5, which names the five if the others have no votes. All groups and gateways must apply the same rule in both cases, so either change needs a new feature level.
- **Cost:** a consortium with equal values must raise `min_contributors` in its next proposal.
- **Tests:** `proposal_needs_more_contributors_than_reporters`. `epoch_with_as_many_contributors_as_min_reporters_is_withheld` is expected to fail.
