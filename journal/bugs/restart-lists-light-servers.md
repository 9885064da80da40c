# A restart made a member list its light servers

- **Found by:** An independent model that tested the detector.
- **Symptom:** After a rolling restart during an NTP flood, 50 time servers of 10 answers a second were published as reflectors while the flood lasted.
- **Cause:** Only usual rates above 25 packets a second were saved, although a reflector needs only 2. A restart also lost the member's recent requests.
- **Fix:** All rates are saved. If the member exports outbound flows, a sender whose records all began before the restart is judged like one whose
  [contact was dropped](full-contact-table.md).
- **Format:** It is unchanged, so 0.4.0 reads the file after a rollback. The bounds have indices that no host has, and a rate's lowest bit says whether its sender is a server.
- **Cost:** 19 bytes on disk for each host, at least every 30 epochs: up to 2 MB an epoch for a full table. After a crash, up to 30 epochs of learning are lost, as before.
  The restart that upgrades from 0.4.0 still lacks the light rates.
- **Test:** `restart_keeps_the_rates_of_light_servers`, `servers_that_were_asked_before_a_restart_are_spared` and `no_fault_lists_a_usual_server`.
