# Leads on availability

An independent model that checked clients' histories left these. All were tried in the simulation only.

| Lead | Outcome |
| --- | --- |
| Two faulty nodes in each group of five voters failed epochs with `overload`, on shared cores | No violation in 20 seeds of kills, power losses, pauses and isolation |
| Submissions stayed `pending` while one group was an hour ahead | Nine epochs were published with every member, in 2.4 s instead of 0.5. Their receipts were not examined. |
| Catching up after 3 days took 86 s, and failed the live epochs | The first live epoch was published in 1.4 s. The simulation charges no time for the 26,000 entries' signatures, so real nodes can still be slower. |
| Recovery from an overload | The first epoch to close afterwards is published; see [starved nodes](bugs/starved-nodes.md) |
| The largest accepted layouts published nothing on saturated cores | Not tried |
