# An sFlow agent's short prefix overrode its sender's entry

- **Found by:** An independent model that checked flow formats.
- **Symptom:** The wrong interfaces were filtered.
- **Cause:** Any match of the agent came first.
- **Fix:** The longer prefix applies, and the agent's of two equal ones.
- **Cost:** Agents behind a relay that is listed by address need entries by address.
- **Test:** `partial_fields::longer_of_the_prefixes_of_sflow_agent_and_sender_applies` in `sodalis-flow`.
