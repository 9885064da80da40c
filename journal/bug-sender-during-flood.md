# A sender that started during a flood was listed

- **Found by** the manual, and reproduced by an independent model that checked the answers.
- **Symptom:** a new sender of 1,000 packets a second to another address of a flooded /24 was published.
- **Cause:** every new heavy sender to the /24 counted.
- **Fix:** if new heavy senders concentrate on a few addresses, senders to the others count only if they make a flood by themselves (`bystanders.rs`).
- **Failed attempts:** finding a spoofed flood's target from all of an address's packets was set aside on paper. Without a baseline for each address, a prober could measure that address's ordinary rate against the limit.
- **Cost:** open for a sender to the flooded address itself, which leaves the records of a slow attacker, and for floods from spoofed or light sources.
- **Test:** `new_sender_to_another_address_of_a_flooded_prefix_is_not_listed` in `sodalis-detect/tests/detection/ordinary_senders.rs`. `new_sender_to_another_address_of_a_spoofed_flood_is_not_listed` is expected to fail.
