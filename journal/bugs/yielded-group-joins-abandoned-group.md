# A group that had yielded took the log of the abandoned machines

- **Found by:** An independent model that tested the operator's tools.
- **Symptom:** A restored group had yielded to its cut-off predecessor. If two old machines were then unreachable for 20 s, or one restored node restarted, the restored group stayed down for good after the operator had stopped the old machines.
- **Cause:** The recovery after a yield forgot the rival. It compared the two unrelated logs by term, waited for the rival's voters, and joined their leader.
- **Fix:** A node resumes only once no voter of the rival answers with its log. Its recovery then takes a node with the rival's log for one with an empty disk. A single voter that has joined the rival then returns like any voter that has lost its disk.
- **A second fault:** In one run of the finder's script, one of the three nodes missed the request to yield, and nobody repeated it. The nodes that have yielded now pass it on in each poll.
- **Open:** Voters that restart forget the yield, and cannot tell themselves from former voters, which must join their successors. If most do, the group's own log is gone. `yielding_voters_resume_after_a_restart_of_most` is expected to fail.
- **Failed attempt:** The first fix still resumed beside a minority of the rival. Another independent model showed that the working group then joined the yielded one, once two of its voters had been down for 20 s.
- **Cost:** The operator must stop all the wrong voters, and not only most.
- **Test:** `yielding_voters_resume_after_an_outage_of_the_other_group` and `yielding_voters_resume_after_a_restart_of_one`. Both failed without the fix.
