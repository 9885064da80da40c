# A collector that moved with an overlap leaves its member partial

- **Found by** an independent model that checked the core, with `reproductions/core/moved-collector-keeps-member-partial.py`.
- **Symptom:** the member was partial in every epoch after the old process had stopped, until `DELETE /v1/collectors/NAME`.
- **Cause:** both ran across a close, so the gateway [expected two processes](shared-collector-name.md) of that name.
- **Failed attempt, undone:** it stopped expecting the earlier one once each of its exporters had sent to the later one.
  [A forged record](forged-record-retires-collector.md) did that too.
- **Rejected:** a limit on the overlap's length, a farewell at SIGTERM, and an id in the data directory. Each also holds for one of two cloned
  collectors that stops, whose records would then be missing without a mark.
- **Open:** a move differs from the failure of one of two clones only in where the exporters send. Any rule that reads that lets traffic decide
  the public mark, so the operator must state it, with that call or by stopping the old process first.
- **Test:** `successor_that_overlaps_a_close_replaces_the_stopped_process` in the collector's `losses.rs` is expected to fail.
