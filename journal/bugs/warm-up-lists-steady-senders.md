# Steady senders that ran in a warm-up stayed listed

- **Found by:** An independent model that reviewed the [votes for crafted packets in a warm-up](crafted-flood-in-warm-up.md).
- **Symptom:** 20 NAT addresses that sent ACKs without options at a constant rate were published after 1 minute, and still after 15.
- **Cause:** Ordinary segments and datagrams can look crafted. Only their usual rate spares such senders, and a sender with a vote never got one.
- **Fix:** That change is undone.
- **Cost:** A flood of crafted packets that runs in a warm-up is learned again.
- **Test:** `steady_senders_of_bare_acks_are_learned_in_a_warm_up`.
