# Two exporters doubled the packets of an SSH connection

- **Found by:** An independent model that reviewed the [sum of a connection's records](reordered-ssh-records.md).
- **Symptom:** A monitor with banner checks of 8 packets was reported if two exporters metered them. Brute force of 40 packets in two records was missed.
- **Cause:** A second record with SYN joined the connection, unless that had counted.
- **Fix:** A whole record replaces a whole connection of under 11 packets. If both the first and the last record of a connection have copies with equal packet counts, its sum is divided by their number.
- **Still open:** The packets still add up if the exporters cut the connection differently, repeat its flags, or end it with a record of one packet. One exporter can send such records for a connection that is twice as long.
- **Test:** `connections_that_two_exporters_meter_have_the_verdict_of_single_ones` and `whole_records_of_one_banner_check_do_not_add_up` in `sodalis-detect/tests/detection/split_connections.rs`.
  `differently_cut_copies_of_banner_checks_are_no_brute_force` is expected to fail.
