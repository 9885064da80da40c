# A new node at a dead node's address made that one count as live

- **Found by** an independent model that checked the operators' tools.
- **Symptom:** a4 took over the address of the dead a1. Both were listed as live, and every epoch failed.
- **Cause:** a probe's response did not say who answered. By reading, one disk could also count as two copies, and one clock as two voters'.
- **Fix:** the response has the node's name, and another name counts as no answer. Copies go to distinct addresses.
- **Cost:** one more field.
- **Tests:** `node_at_the_address_of_a_dead_one_does_not_answer_for_it` in `sodalis-simulation/tests/readiness.rs`, and `two_nodes_at_one_address_are_one_copy`.
