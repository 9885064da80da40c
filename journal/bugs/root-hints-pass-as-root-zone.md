# The root hints and a part of the root zone passed as `root_zone_file`

- **Found by** an independent model that tested the files of members.
- **Symptom:** the problem `root_zone_missing` ended, and name servers of top-level domains were still blocked.
- **Cause:** one address record sufficed.
- **Fix:** a file is refused if all its addresses belong to `root-servers.net`, or if an NSEC record names a successor that the file lacks.
- **Failed attempt:** the first version took a `$TTL` directive for an owner, and refused the zone as BIND writes it.
- **Rejected:** demanding a minimum number of records, which would refuse a file that a member has filtered on purpose.
- **Cost:** none.
- **Test:** `root_hints_and_an_incomplete_zone_are_refused`. The sample of the older test now ends its NSEC chain.
