# The custom bouncer's duplicate filter dropped bans and deletions

- **Found by** an independent model that tested the outputs.
- **Symptom:** after a planned restart, the bouncer lost its newest bans. After a reload to a dry run, it kept some for good.
- **Cause:** the bouncer ignores a ban or deletion that it has seen in the last 10 s. A repetition after a first ban ran the deletion and lost the ban. An ignored deletion was repeated only with a new version of the list, which a dry run never has.
- **Fix:** this bouncer gets a deletion before every ban, so it ignores both parts of a repetition or neither. Every deletion is repeated for it after 15 s, at any poll.
- **Rejected:** an empty answer for 15 s after a start delays new bans, and does not cover a new connection.
- **Cost:** its script runs four times for a ban instead of twice, and a removal within 10 s of the ban can take 15 s longer. Bans that 0.4.0 sent in the 10 s before the upgrade can still be lost once.
- **Test:** `custom_bouncer_never_lacks_a_ban_and_loses_all_in_a_dry_run`.
