# Renewing certificates stopped a group with a voter down

- **Found by:** An independent model's script for the operator's procedures, once it replaced a group's authority with a node down.
- **Symptom:** Every epoch failed from the first restart until the third voter returned.
- **Cause:** A process read its certificate only at its start, and [a group of three cannot restart a voter while another is down](restart-stops-group.md).
- **Fix:** Nodes and gateways take up a new certificate with their own name. It waits for the version in effect to have its authority: `keys issue`
  also distributes signing keys, and members may not have installed a pending version.
- **Cost:** Open connections keep the old certificate, and reconnect when it expires or is revoked.
- **Test:** `node_takes_up_a_renewed_certificate_once_its_authority_is_in_effect` in `crates/sodalis/tests/cluster/deployment/commands.rs`,
  and `reproductions/operator/procedures-with-faulty-processes.py`.
