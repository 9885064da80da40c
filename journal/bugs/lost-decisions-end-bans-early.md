# A lost disk ended bans at the firewall bouncer early

- **Found by** an independent model that checked the clients and connectors.
- **Symptom:** listed sources were unblocked for the last seconds of their listing.
- **Cause:** without its log of bans, the gateway sent each as new, which the bouncer ignores for an address in its set.
- **Fix:** if a process's first poll comes from a running bouncer, an extended entry that the log lacks is a replacement.
- **Cost:** after such a loss, a long list is replaced at once.
- **Test:** `firewall_bouncer_gets_its_extensions_after_a_loss_of_the_sent_bans`.
