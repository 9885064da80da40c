# A large new server is listed as a reflector

- **Found by** the manual's list of wrong listings. Still open, as in 0.2.0.
- **Symptom:** a new server that answers 40,000 connections a second at each of three members is published as a `syn_ack` flood for 90 minutes, so its SYN-ACKs are rate-limited.
- **Cause:** the flood rule does not see that its connections carry data.
- **Fix, undone:** a host with a record of data for every 3 to 9 sampled SYN-ACKs, by a secret limit, counted as a server. A prober that forged its SYN-ACKs until it was listed
  estimated 200 to 4,000 records with an error of 750, against 1,150 by guessing. The rule also missed every reflector that sent the member that much data.
- **No fix is free of that leak.** Only the data tell the server from a reflector. Forged SYN-ACKs give any named host the records of a large new server if it sends much data, and those of a reflector if it
  sends little. A detector that spares the first and lists the second shows which applies. Privacy comes first.
- **Set aside on paper:** a fixed count of data records is measured by forging data. Counting only their rise hides a steady server's mean, but not its sampling noise or a new server's traffic.
  The member's outbound SYNs would cancel the real SYN-ACKs, but only in feeds that meter both directions.
- **Identical records:** new tunnels and resolvers have no second kind of record at all.
- **Test:** `forged_syn_acks_do_not_measure_the_records_of_a_server` and `reflector_is_listed_whatever_data_it_sends`, in `sodalis-detect/tests/detection/attribution.rs`.
  `new_server_that_answers_many_connections_is_not_listed` is expected to fail.
