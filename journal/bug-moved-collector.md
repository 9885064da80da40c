# A collector that moved with an overlap left its member partial

- **Found by** an independent model that checked the core, with `reproductions/core/moved-collector-keeps-member-partial.py`.
- **Symptom:** the member was partial in every epoch after the old process had stopped, until `DELETE /v1/collectors/NAME`.
- **Cause:** both ran across a close, so the gateway [expected two processes](bug-shared-collector-name.md) of that name.
- **Fix:** it stops expecting the earlier one once that has stopped, and each of its exporters has begun to send to the later one after its last
  datagram to the earlier. The epoch of the last such switch is still partial.
- **Rejected:** a limit on the overlap's length, a farewell at SIGTERM, and an id in the data directory. Each also holds for one of two cloned
  collectors that stops, whose records would then be missing without a mark.
- **Still needs the call:** an exporter that sent to both, which may have split its records, one that never sends again, and a restart of the gateway during the move.
- **Test:** `successor_that_overlaps_a_close_replaces_a_process_once_all_its_exporters_have_moved` in the collector's `losses.rs`.
