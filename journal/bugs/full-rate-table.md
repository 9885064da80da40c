# A busy member forgot its usual senders, and listed them

- **Found by:** An independent model that tested the detector.
- **Symptom:** Beside 500,000 ordinary TCP clients, all 50 usual time servers of a flooded address were published as reflectors, without a warning or a mark.
- **Cause:** At 350,000 hosts, the lighter half of the usual rates was evicted without a trace, and a sender without an entry counted as new.
- **Fix:** The rates are sorted, packed vectors with twice the budget, and hold 3.1M IPv4 hosts. Beyond that, the table keeps the highest dropped rate as every sender's
  lowest usual rate. Servers of UDP and ICMP have their own bound, so clients cannot hide light reflectors. The sources of a spoofed flood have no rate, and go first.
  A sender that may have been established is spared if its group has an innocent sender for every 32 suspects. A drop gives a warning, and a sender that is spared for it sets the secret flag.
- **Rejected:** A filter of the dropped hosts fills up within days, and then takes every bot for an established client. One bound for all senders would be the rate of a TCP client,
  which is far above that of most reflectors. A new sender starts from the bound only soon after a drop, because the bound would otherwise creep up to the rate of one-time senders.
- **Cost:** 32 MiB more for each family, which the memory limit had left over, and a copy of the table in each epoch. Beyond the capacity, an attacker needs 4 times the bound.
  A prober can measure the bound, as it could measure the evicted rate before, but only at nine times as many hosts.
- **Test:** `usual_servers_are_spared_beside_any_number_of_clients`, `usual_servers_are_spared_beside_any_number_of_heavier_servers`,
  `forgotten_clients_that_retry_beside_established_ones_are_spared`, `usual_rates_of_two_million_clients_fit_into_the_default_memory` and `no_fault_lists_a_usual_server`.
