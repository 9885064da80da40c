# Flow sampling turned one flow into a flood

- **Found by:** An independent model that checked flow formats.
- **Symptom:** At 1 in 1,000 flows (RFC 7014), a flow of 2,000 packets/s counted as 2M.
- **Cause:** The interval was applied as one of packets, but a selected flow is counted whole.
- **Fix:** A selected flow counts its own packets, and one for each skipped flow.
- **Cost:** A flood of many long flows counts too little. The template file stores which scopes select flows.
- **Test:** `flow_sampling::packets_of_a_selected_flow_are_not_multiplied` in `sodalis-flow`.
