# An output whose disk hung was not reported

- **Found by** the developers, by reading.
- **Symptom:** expired routes stayed loaded, while the status showed the last update as a success and no alert fired.
- **Cause:** only an update that ended recorded its outcome.
- **Fix:** an update counts as failed for each 30 s that it lasts. It is still awaited, so that writes keep their order.
- **Open:** the routes stay. The operator's command loads them from that file, which can be neither written nor read, and the gateway has no other way to the router.
- **Test:** `output_whose_disk_hangs_is_reported_and_stops_no_other`. `routes_expire_while_the_disk_of_their_output_hangs` is expected to fail.
