# Small steps of two groups' clocks added up, and finalized future epochs

- **Found by** an independent model that followed leads from reading the code.
- **Symptom:** six steps of 15 s made 80 s of future epochs final, although the third group had right clocks.
- **Cause:** each step was measured from the previous estimate. The ledger could not refute it, because it follows the estimates.
- **Fix:** a process keeps a baseline, which is its estimate from before the steps that some running group has not made. It goes at most 20 s beyond that, unless three groups confirm the time or the ledger is ahead of its estimate. The baseline follows a drift of 1,000 ppm, so one group without NTP holds back nobody.
- **Rejected:** a limit of 1 s. A group whose machines were suspended with stopped clocks would then stay behind.
- **Limit:** the first 20 s are still followed. No future epoch fails, but one can be withheld up to 10 s before its real close.
- **Tests:** `small_steps_of_two_groups_add_up_to_one_step_at_most` and `node_follows_the_drift_of_two_groups_without_a_limit`.

## They still added up under load

- **Found by** the finder's script, in one run on a busy machine: four future epochs failed.
- **Cause,** from the code, because that run kept no logs: the baseline was dropped for good as soon as no report agreed with it. That needed only one answer of the third group that took over a second, or none for 12 s.
- **Fix:** a group supports the baseline until the bounds of one of its reports exclude it, however wide or old they are.
- **Cost:** while one of three groups is down, small steps of the other two are followed only up to 20 s in total. A single larger step was already refused then.
- **Test:** `small_steps_of_two_groups_do_not_add_up_while_the_third_answers_late_or_rarely` in `sodalis-net`.
