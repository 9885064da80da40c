# An output whose disk hung was not reported

- **Found by** the developers, by reading.
- **Symptom:** expired routes stayed loaded, while the status showed the last update as a success and no alert fired.
- **Cause:** only an update that ended recorded its outcome.
- **Fix:** an update counts as failed for each 30 s that it lasts. It is still awaited, so that writes keep their order.
- **Limit:** the routes stay, because the operator's command loads them from that file. The file is derived data, so since 0.4.0 the
  unit and the manual keep it in `/run`, and `config check` warns about a path on a disk.
- **Test:** `output_whose_disk_hangs_is_reported_and_stops_no_other`.
