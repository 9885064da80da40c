# A node with an empty disk could not refill, because only that disk had its authority

- **Found by:** An independent model that followed the operator's manual under faults.
- **Symptom:** The node exited at every start. A gateway refused a cancellation that it had taken before.
- **Cause:** The transport needed a history with its own authority before it could fetch one.
- **Fix:** A node assumes that such a certificate is its group's, takes versions by the usual rules, and exits unless they confirm the
  certificate within 30 s. `config check` warns of an outdated file. The gateway's part is [the refused cancellation](gateway-refuses-cancellation.md).
- **Cost:** A node with a foreign certificate exits after 30 s, not at once. If the file also lacks another group's current authority,
  it must still be replaced, because one group may not choose the history.
- **Test:** `node_with_an_outdated_file_starts_and_accepts_its_certificate_with_the_next_version` in `crates/sodalis/tests/cluster/deployment/commands.rs`.
