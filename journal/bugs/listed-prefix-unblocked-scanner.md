# A listed /24 unblocked the scanner in it

- **Found by** an independent model that tested the outputs.
- **Symptom:** with `include_prefixes`, a scanner left every firewall once a reflector in its /24 was released.
- **Cause:** the list dropped each host inside a listed prefix, whatever the two actions were. In the other direction, a /24 was blocked although one of its hosts was a reflector without an agreed vector.
- **Fix:** a host stays listed beside its prefix if its own action is stricter, and a prefix with a reflector is never blocked. Lookups return both entries.
- **Rejected:** listing only the hosts of a mixed /24 keeps the entries disjoint, but no longer limits reflectors that results do not name.
- **Cost:** entries can be nested. The model in `policy_model.rs` had the same rule as the product, and now expects such hosts.
- **Test:** `listed_prefix_neither_unblocks_a_scanner_nor_blocks_a_reflector`.
