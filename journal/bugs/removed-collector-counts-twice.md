# A removed collector's last counts were counted twice

- **Found by** an independent model that reviewed fixes, from another's lead.
- **Symptom:** a collector was cut off, removed with `DELETE /v1/collectors/NAME`, and returned. Of 180 hosts with 3 probes, 35 had 6 in the scan window.
- **Cause:** the removal discarded the gateway's offset in the collector's stream, so it accepted again the messages whose responses were lost.
- **Fix:** the gateway keeps the state of a removed collector's processes for as long as that of other silent ones, and uses it if they return.
- **Cost:** that state's memory, for 2 hours.
- **Test:** `retry_of_a_removed_collector_counts_once`, and `reproductions/core/removed-collector-counts-twice.py`.
