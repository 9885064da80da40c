# A sender that started during a flood was listed

- **Found by** the manual, and reproduced by an independent model that checked the answers.
- **Symptom:** a new sender of 1,000 packets a second to another address of a flooded /24 was published.
- **Cause:** every new heavy sender to the /24 counted.
- **Fix:** if new heavy senders concentrate on a few addresses, senders to the others count only if they make a flood by themselves (`bystanders.rs`). The targets of spoofed or light senders are the addresses that exceed their usual share of the baseline by half the threshold (`address_shares.rs`).
- **Failed attempts:** without the usual shares, a prober could measure an address's ordinary rate against the limit. Sampling the flooded epoch's rows made the decision depend on that rate too.
- **Cost:** up to 8 MiB for each vector and family, and a pass over the rows of a spoofed flood that has new heavy senders. A restart forgets the shares, so they do not apply to a flood that is running then. Open for a sender to the flooded address itself: 10 sampled DNS answers in each epoch from the flood's start on are a new resolver or a slow reflector, and sparing both would miss every flood of many reflectors.
- **Test:** `new_sender_to_another_address_of_a_flooded_prefix_is_not_listed` in `sodalis-detect/tests/detection/ordinary_senders.rs`. `new_sender_to_another_address_of_a_spoofed_flood_is_not_listed` in `attribution.rs` beside it.
