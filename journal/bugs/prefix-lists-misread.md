# Lists of prefixes were silently misread

- **Found by** an independent model that tested daily use.
- **Symptom:** the allowlist line `45.1.2.0 255.255.255.0` became two hosts, so the network stayed blocked. Nine ordinary forms of a tag's list lost their prefix too, and files from Windows were refused.
- **Cause:** there were two readers. One took each word for an entry. The other knew a mask only beside exactly one address, and took whatever it could not parse for a title or a description.
- **Fix:** one reader serves every list. A netmask, wildcard mask or `/LENGTH` applies to the address before it. A line is refused with its number if it has a stray mask, an address joined to text, or a separate number that fits as a length in most rows. The fields of a JSON object are read like one line.
- **Rejected:** reading a column as the length by its header would be more guessing. A first version applied a `/16` anywhere in a description to the host before it, and refused JSON for a version number, a port or two unrelated addresses; a model that reviewed the fix found that.
- **Cost:** some ambiguous files that loaded are now refused, such as two ascending addresses on one line of an allowlist.
- **Test:** `crates/sodalis-host/src/prefix_list/tests.rs`.
