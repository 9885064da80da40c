# Two nodes that each lost large packets found no tunnel (narrowed, open)

- **Found by** an independent model that checked the core, with the `node` mode of `reproductions/core/large-packet-loss-fails-epochs.py`.
- **Symptom:** one or two of the first results took 5 to 11 s, in 5 of 5 runs, against 1.1 s if the paths drop all packets.
- **Cause:** the nodes need two forwarders, and a search extended only tunnels that were in use. Small calls to the target's group passed directly, so often none was.
- **Fix:** if no other group reaches the target, a first search has the path to a silent forwarder in the target's group probed, and extends the tunnel that replaces it.
  Only a search with a waiting call does so, or a dead group's nodes would keep starting searches for each other.
- **Failed attempt:** to do that only for a forwarder that has answered, and whose handshake stalls. Most forwarders had no connection yet, and 2 of 3 runs were still late.
  To do it in every first search opened needless tunnels in a plain partition, which a test of the paths showed.
- **Cost:** up to one more probe and search for each first search.
- **Open:** 1 of 7 runs still had a result at 6.1 s. Its cause was not traced.
- **Test:** `call_passes_a_second_forwarder_that_no_other_call_has_needed` in `sodalis-net`.
