# A steady host was listed with its /24's attacker

- **Found by** an independent model that checked the answers.
- **Symptom:** a DNS server at a constant rate was published when another host of its /24 flooded.
- **Cause:** usual rates were kept only for /24s and /48s.
- **Fix:** subnets and hosts have usual rates too, and the rows of those that keep to them are removed from a new source.
- **Cost:** up to twice as many peers in memory and in the saved window.
- **Test:** `steady_neighbours_of_an_attacker_are_not_listed` in `sodalis-detect/tests/detection/ordinary_senders.rs`.
