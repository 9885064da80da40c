# Three rounds a level

## The problem

At 40 members, the IPv6 shard took 41 rounds of 10 ms and an IPv4 shard 22. A result within 1 s leaves
about 20 after the manifest. The figures are from `examples/descent typical 40`, on a shared machine.

## Options for a level

| Design | Rounds | Bits a cell after the manifest | Before the close | Status |
| --- | ---: | ---: | ---: | --- |
| Wide gates | 5 or 6 | 176 or 102 | 0 | The fallback |
| Prepared checks in GF(2^8) | 3 | 128 | 1,008 | Counted |
| Open the last product at once, and verify it a round later | 3 | 336 | 0 | Counted |
| The same, with two prepared products | 3 | 208 | 128 | Counted |
| Prepared checks in GF(2^64) | 3 | 144 | 448 | Chosen |

Opening an unverified product looked best at first, because it needs no supply. But a level of 200
prefixes then sends 2.2 MB, which takes back over half of the time that it saves. The honest parties
could also descend with different prefixes for a round, so every later message would need a guard.
Prepared checks keep the rule that nothing is opened before its proofs are accepted.

Padded votes need the locators before the votes exist, which would let a member choose its votes for
them. Padded sums avoid that, but take 384 bits instead of 80. Permuting the slots with a later coin
keeps the bound and the 80 bits.

## Each change

| Change | IPv6 rounds | IPv4 rounds | IPv6 modelled time |
| --- | ---: | ---: | ---: |
| All but the prepared cells | 34 | 15 | 0.43 s |
| With them | 20 | 12 | 0.31 s |

Preparing costs a group 31 MB, about 0.2 CPU-seconds and 75 MB of memory, all before the close.
Two more changes were needed; their gains are counted, not measured alone:

- **Conditional openings** save a round at the root and at four IPv6 levels. A key derived from the
  residual alone would be simpler, but a faulty member knows its residual, and may be a group.
- **Branches** run the attributes' 8 rounds beside the hosts' 7. Bands need six layers of adders, so
  in a shared evaluation they would have set the length of the sources' level.

IPv6 now takes 3 rounds for the root, 9 down to the /48s, and 8 for their attributes. The root takes
a fourth if its last shard arrives only two rounds before the manifest. Gateways send it first.

## A wrong guess

Evaluating all 64 attribute bits in one circuit removed all deferred work, and is right for a few
sources. An outbreak has 262,144 sources with rows, not the 65,536 that one member stores, so it sent
390 MB after the manifest instead of 258. Many sources are now opened in steps again, which takes
302 MB. The rest is padding: a source's cells are a power of two, so 10 packet levels take 16.
