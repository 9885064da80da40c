# Timing settings had no relations to each other

- **Found by** a model that reviewed the code.
- **Symptom:** `propose` accepted deadlines of 0, and a `vote_deadline_ms` beyond the window, with which no failed epoch records a version. With an `election_timeout_ms` of 30,000 or more, a learner restarted for ever.
- **Cause:** the relations were asserted only for the defaults.
- **Fix:** `propose` and `sign` refuse such deadlines in a version that changes `timing`. A node's two waits that span a heartbeat or an election grow with the election timeout.
- **Rejected:** scaling the proposal timeout, because the pacing of the learners' entries derives from it.
- **Test:** `proposal_cannot_set_deadlines_that_stop_the_results` and `learner_stays_ready_with_the_longest_election_timeout`.
