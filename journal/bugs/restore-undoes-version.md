# A restore of all groups undid a signed version

- **Found by:** An independent model that checked the operator's tools.
- **Symptom:** A removed member counted again, and a party that had replaced its authority was locked out. The version had started during the outage, or its results were lost too.
- **Cause:** A node took a started version only from other groups, or with an entry under it. Neither existed.
- **Fix:** If two groups are restored, a node that has the newest ledger accepts the versions of its installed file that no entry contradicts.
  Restored groups sign nothing, even with `confirm-restore`, until they have the same version and no node has such a further one.
- **Cost:** Two fields in `group.query_restoration.v1`. Restored groups wait if only one of them has the current file, or if a faulty group claims another version.
  A version that was refused as too late takes effect after a restore, if no entry contradicts it.
- **Open:** Groups with old disks still refuse such a version. They cannot tell it from one that was installed too late while they were down,
  and may hold signed statements under the earlier version.
- **Failed attempt:** Restarted groups with the same started version in their files took it together, once they had the running processes' entries, and committed no manifest or failure until then.
  After a key rotation the ledger then stopped, until leaders also discarded the votes that were signed with the replaced key. The expected failure passed, and so did real groups that started together.
  With a key rotation, starts 15 s apart and one current file in each group, they still lost the version, for an unknown cause. The change is not included.
- **Resolved in 0.4.0:** [Only the ledger creates a version now](../versions-in-the-ledger.md), which replaces the above. The test is `groups_with_old_disks_keep_a_version_that_starts_during_the_outage`.
