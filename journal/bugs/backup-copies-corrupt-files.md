# A backup replaced intact files with damaged ones

Found by an independent model that checked backups.

**Symptom.** A zeroed allowlist and a receipt with one changed digit replaced their only intact copies, with exit code
0.

**Cause.** The allowlist was copied as text, and receipts were checked for JSON syntax only.

**Fix.** Receipts and alarms must pass their checksum, and an intact copy is replaced only by one with further receipts.
The allowlist must parse, and contain what the running gateway serves. It has no checksum, and a gateway that lost its
disk looks like one whose entries were removed, so each saved allowlist that loses an entry is kept in
`replaced-allowlists/`.

**Cost.** A damaged file without an intact copy fails every backup until it is deleted.

**Test.** `damaged_record_is_not_copied_and_replaces_nothing`,
`saved_entries_survive_a_damaged_and_a_replaced_allowlist`.
