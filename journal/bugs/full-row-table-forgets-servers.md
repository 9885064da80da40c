# A busy member never learned its light servers

- **Found by:** An audit of the records that the detector discards.
- **Symptom:** With more clients' records in an epoch than the table of rows holds, 50 usual time servers got votes in the next NTP reflection.
- **Cause:** The full table dropped single samples before their usual rates were learned, without a warning.
- **Fix:** It keeps the answers of UDP and ICMP servers, and the requests of DNS and NTP clients. Only if those are over an eighth of the rows, and two rounds have not freed enough, are they dropped, and then counted in the warning. Held votes that are dropped count there too.
- **Later:** Other dropped rows now [teach their usual rates and are counted](dropped-rows-teach-no-usual-rate.md) too, and the comparison with an eighth is [gone](flood-tables-have-public-limits.md).
- **Test:** `usual_servers_are_spared_if_clients_fill_the_table_of_rows_in_each_epoch` and `held_flood_votes_that_are_dropped_count_in_the_warning`. The probers of the row limit now send SYN-ACKs, which are still dropped.
