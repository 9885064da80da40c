# Empty groups adopt a refused version and publish nothing

- **Found by:** An independent model that checked the operator's tools.
- **Symptom:** All nodes lost their disks while their installed file ended in a version that they had refused as too late. They refilled their ledgers up to its first epoch, and stopped.
- **First cause, fixed:** An empty node takes its installed file unchecked, and asked only nodes for an entry that contradicts it. Only gateways had one.
  A stalled process now sends such an entry to endpoints with a longer history. They withdraw the version, remember the entry, and take the gateways' results.
- **Second cause, open:** Each group's first roster has the refused version in its generation. After the withdrawal, `StatementSet::check_limits` refuses
  every statement set with that roster, and a generation never falls. That is why two attempts with the withdrawal alone failed.
- **Rejected, by reading:** Accepting the version of the node's own roster would let a leader that has missed a key rotation assemble entries with the old key.
  Lowering the generation needs every group and gateway to forget the old one. A lower first version would delay every handover.
  What is left to try is to store the withdrawn number, and let `check_limits` accept it.
- **Also open:** Failed entries have two signatures, so they cause no withdrawal of a refused key rotation.
- **Workaround:** Sign a further version, with `--base-version` set to the version in use.
- **Resolved in 0.4.0:** [Only the ledger creates a version now](../versions-in-the-ledger.md), which replaces the above. The test is `empty_groups_continue_without_a_signed_version_that_no_entry_has_recorded`. A refused file of 0.3.0 must still be replaced.
