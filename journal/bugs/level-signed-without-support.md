# Operators could sign a feature level that stops parties

- **Found by** a model that listed the known bugs.
- **Symptom:** `sign` accepted a higher `feature_level`, which cannot be withdrawn, although `propose` had named parties that would exit at its start.
- **Cause:** only the output used the survey of the releases.
- **Fix:** `sign`, `submit` and `propose --sign` refuse while any node or member is not known to support the level. `--ignore-releases` overrides that.
- **Test:** `level_is_refused_until_every_party_supports_it`, and `feature_level_is_signed_only_with_an_override_while_a_party_may_lack_it`.
