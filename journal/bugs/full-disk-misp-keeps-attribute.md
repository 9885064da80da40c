# Attributes that the MISP feed served on a full disk were never deleted

- **Found by:** An independent model that tested the clients.
- **Symptom:** 4,000 of 4,000 expired attributes kept `to_ids`.
- **Cause:** The feed was served although the store had not recorded it.
- **Fix:** The gateway keeps such attributes in memory, and tries to store them every 5 s and before each fetch. It also creates the empty file `misp-unrecorded`, after which a later process deletes every recent host that is not listed. Refusing the fetch was rejected, because MISP would miss attackers for as long as the disk is full.
- **Cost:** Beyond 4 million unrecorded attributes, the feed answers 503. [A gateway that cannot create that file](hung-disk-misp-keeps-attribute.md) followed later.
- **Test:** `misp_feed::feed_deletes_the_attributes_that_it_served_while_the_store_failed` and `feed_deletes_the_attributes_of_a_process_that_ended_while_the_store_failed` in the `gateway` tests.
