# A dry run did not reach the outputs while the list was unknown

- **Found by** a model that reviewed the code.
- **Symptom:** after a start without results, a reload to a dry run or without the output left the entries of the earlier process in force.
- **Cause:** an output read its policy once, and then waited for the first list.
- **Fix:** it also follows reloads while it waits.
- **Cost:** none.
- **Test:** `dry_run_and_removal_reach_the_outputs_while_the_list_is_unknown`.
