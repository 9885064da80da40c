# The split and order of records changed a vote for used space

- **Found by:** An independent model that checked flow formats. A comparison with a plain reference found the other three causes.
- **Symptom:** A host with 20 SYNs, 9 connections and one record as a server was listed from one flow file, and not from two.
- **Cause:** Servers' records were sampled by their position. Established records before a host's second SYN were sampled too, SYNs were discarded while their host seemed a client, and SYNs to peer-to-peer ports counted only after other ones.
- **Fix:** A server's record is sampled by its destination port and size. The other established records, and a client's SYNs, are kept until the close. Peer-to-peer SYNs never count.
- **Failed or set aside:** Not counting servers' records would list a server whose address is forged in SYNs.
- **Cost:** With the [list of SYNs to port 443](slow-https-scanner.md), `close_time typical 5000000 24` took 16 to 17 ns a record instead of 12 to 15, 8 ms for the close instead of 4, and 313 MiB instead of 249, in one run on shared cores. The established records take 4 bytes each (IPv6: 8), up to a quarter of `memory_limit_mib`. Beyond a host's 64 latest targets, their order still matters.
- **Test:** `used_space::records_of_a_server_count_alike_however_they_are_split` and `used_space_reference`, in `crates/sodalis-detect/tests/detection`.
