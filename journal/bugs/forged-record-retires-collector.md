# A forged record ended the mark of a stopped collector

- **Found by** an independent model that reviewed the collector's link and moves, with `reproductions/core/forged-record-retires-cloned-collector.py`.
- **Symptom:** the earlier of two collectors with one name was down. After one record with its exporter's address, sent to the other, the member
  counted in full, although that exporter's records were still lost.
- **Cause:** the gateway took the exporters' addresses as proof of [a move](moved-collector.md). They are the sources of UDP datagrams.
- **Fix:** that change is undone. Only the process's return or `DELETE /v1/collectors/NAME` ends the mark.
- **Cost:** a move with an overlap needs that call again.
- **Test:** `forged_record_does_not_end_the_mark_of_a_stopped_process` in the collector's `losses.rs`.
