# A large new server was listed as a reflector

- **Found by** the manual's list of wrong listings.
- **Symptom:** a new server that answered 40,000 connections a second was published as a `syn_ack` flood for 90 minutes.
- **Cause:** the flood rule did not see that its connections carried data.
- **Fix:** a host with a record of data for every 3 to 9 sampled SYN-ACKs is a server (`servers.rs`). The limit is secret for each host, so forged SYN-ACKs measure its records only to a factor of 3.
- **Identical records:** new tunnels and resolvers have no such second kind of record. They leave those of a flood, and any rule that spared them would miss every flood of their vector.
- **Cost:** up to 16 MiB for each family and epoch, sorted at the close while SYN-ACKs surge. A reflector that also sends that much data to the member is not listed.
- **Open:** that measurement is a new leak, with an error of 750 in 200 to 4,000 records, against 1,150 by guessing. `forged_syn_acks_do_not_measure_the_records_of_a_server` is expected to fail.
- **Test:** `new_server_that_answers_many_connections_is_not_listed` and `reflector_with_few_real_connections_is_listed_beside_a_new_server` in `sodalis-detect/tests/detection/attribution.rs`. The first replaces a test whose clients all had one port, which the sample of servers takes whole or not at all.
