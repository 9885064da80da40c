# Without baselines, a host could get a vote and its /24 none

- **Found by:** An independent model that read the detector.
- **Symptom:** With `flood_baseline_seconds = 0`, a flooder's vote had no effect, because its /24 had none.
- **Cause:** Each prefix needed the minimum rate by itself. A neighbour's earlier packet lengthens the /24's span, which lowers its mean rate below the host's.
- **Fix:** A prefix gets a vote whenever one below it does.
- **Test:** `vote_for_a_host_has_votes_for_its_prefixes_without_baselines` in `sodalis-detect`.
