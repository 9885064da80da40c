# The end of one of two reflections was reported as a direct flood

- **Found by:** An independent model that reviewed the [division of a surge among vectors](reflection-replaces-direct-flood.md), which caused it.
- **Symptom:** For a minute after a reflection from port 8888 had ended beside one from port 7777, results stated a `udp` flood of its rate.
- **Cause:** Only the ports of the open epoch's attributed rows counted as reflected. The other reflection's long records reach epochs that still have the ended one.
- **Fix:** Each destination keeps those ports for the flood window, as it keeps the rows.
- **Test:** `end_of_one_of_two_reflections_adds_no_direct_flood`. It needs records that span several epochs.
