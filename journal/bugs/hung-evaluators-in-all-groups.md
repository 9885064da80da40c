# A hung evaluator in each group failed epochs

- **Found by** the simulation, after the replacement of stalled evaluators was added.
- **Symptom:** with one node in each group whose computation never continued, epochs failed with all nodes healthy.
- **Cause:** a waiting evaluator looked like a hung one, so each group guessed. All three had to be right at once, and a later guess undid a right one.
- **Fix:** a node reports when a computation has been woken, or in one step, for over 2 s. Among the evaluators without progress, the leader replaces such a node first, and no guess returns its shards.
  The report alone moves nothing, so overload and long steps make no node unready.
- **Cost:** one more field in a probe's response. A cause that neither this nor a probe shows is still guessed; none is known.
- **Test:** `evaluators_without_progress_in_all_three_groups_fail_no_epoch` in `sodalis-simulation/tests/readiness.rs`, now for all 27 choices of nodes instead of 4.
