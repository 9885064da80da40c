# Attributes that the MISP feed served on a hung disk were never deleted

- **Found by** the model that fixed [the same for a full disk](full-disk-misp-keeps-attribute.md).
- **Symptom:** a process that ended during the hang left no trace of them. Its successor noticed the loss only if the member had contributed meanwhile.
- **Cause:** the marker of unrecorded attributes needs the same disk.
- **Fix:** a clean exit writes `misp-closed`, and each start removes it. A start without it creates the marker if the store lacks two or more closed epochs. A fetch waits that long for the store.
- **Rejected:** the marker after every crash. Each would add up to 200,000 deletions to the feed.
- **Cost:** a crash with a longer downtime has that effect.
- **Test:** `misp_feed::feed_deletes_the_attributes_of_a_process_that_could_write_nothing` in the `gateway` tests.
