# A slow listening port, and evaluators without progress

- **Found by** an independent model that checked the core.
- **Symptom:** with one follower's port at 10 Mbit/s, 5 of 5 epochs failed, and the node was healthy.
- **Cause:** a node measured only connections that it opens. Uploads and circuit messages arrive on the others.
- **Fix:** the peer sends the probe's payload back in a call of its own. As a backstop for causes that no probe shows, the leader moves the shards of an evaluator
  that reports no step for 4 s. It raises `live_since` for the sealed epochs, and drops the weight for 60 s, so no stored format changes.
- **Failed attempt:** moving an evaluator that waits for lost shares restarted its timeout, so `lost_shares` became `timeout`. An answered fetch now counts as a step.
- **Open:** with a fault that no probe shows in several groups at once, their guesses must all be right together, and an epoch can fail.
- **Cost:** one more round trip in the probe. A stall also idles up to a third of the nodes of the two healthy groups for 60 s, and a faulty group can cause that.
- **Tests:** `node_with_a_slow_listening_port_is_demoted` and `evaluator_that_makes_no_progress_loses_its_shards` in `sodalis-simulation/tests/readiness.rs`.
