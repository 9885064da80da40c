# A bouncer without timeouts kept a ban that expired during a restart

- **Found by:** An independent model that tested the clients.
- **Symptom:** A client with an unknown `User-Agent` never got the deletion.
- **Cause:** In a first poll, only the custom bouncer got the deletions of bans that had expired over 30 s earlier.
- **Fix:** Every bouncer but the firewall bouncer gets them. That one reads its whole set for each 200 changes, so they would lengthen its gap at an extension.
- **Cost:** A first response has up to 65,536 more deletions.
- **Test:** `bouncers::bouncer_without_timeouts_gets_the_deletion_of_a_ban_that_expired_during_a_restart` in the `gateway` tests.
