# A pause of two groups marked members with exact clocks as partial

- **Found by** an independent model that checked a record of clients' requests.
- **Symptom:** after a pause of over 12 s, several members were partial with `clock_uncertain`.
- **Cause:** with four groups, the estimator discarded an old sample. The next responses of both groups had waited in the paused nodes, so their bounds were a second wide, and nothing narrowed them.
- **Fix:** an expired sample no longer counts towards the median, but still narrows its group's next response.
- **Test:** `delayed_responses_of_two_groups_that_were_paused_lose_no_accuracy`.
