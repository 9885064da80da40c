# A gateway sent each shard four times to groups that could store none

- **Found by** `first_epoch_to_close_after_starvation_is_published`, once [simulated starvation ended on time](simulated-starvation-outlasts-fault.md). A member sent 404% of a healthy epoch's bytes, and 400% are allowed.
- **Cause:** Starved groups answered that the epoch was not open yet. The gateway spent its whole burst on such errors, and sent the shards a fifth time when the recovered groups asked for them.
- **Fix:** Errors cause three transmissions. The fourth waits for the group's demand, and then has no delay.
- **Tests:** That one, and `failing_shard_keeps_one_transmission_of_its_burst_for_a_demand`.
- **Cost:** After three errors, a shard waits for a poll that reports it missing.
