# Independent upgrades

## Problem

The upgrades to 0.2.0, 0.3.0 and 0.4.0 each needed all 43 organisations to switch at one time. One ALPN name covered every connection, and messages
were in postcard, which has no field names, counts or lengths: any added field made a message undecodable for the other release.

## The encoding

About 60 calls share their types with the Raft log, the ledger's files and the signatures. Six other changes to those types were in progress, so the
design had to leave the declarations alone.

| Option | Why not, or why |
| --- | --- |
| Protocol Buffers (`prost`) | A second set of types with conversions, for types that include openraft's. Not built. |
| CBOR or MessagePack with field names | Names in every message. Many types have `deny_unknown_fields` for their TOML or JSON form, which would refuse a new field. Not built. |
| MessagePack arrays (`rmp-serde`) | Compact, but its decoder refuses an array with extra elements. Not built. |
| postcard, ignoring trailing bytes | Only the last structure of a message could grow; a roster's node or a Raft record could not. |
| **postbag's slim format** | postcard with a count and a length before each structure. No declaration changed, and `deny_unknown_fields` does not apply to positional fields. |

The format costs 2 bytes and one allocation for each structure. These are the best of 300 runs, on copies of the two largest kinds of message, for 2,000 members:

| Message | Bytes: postcard, postbag | Encoding, µs | Decoding, µs |
| --- | --- | --- | --- |
| A manifest, which is one map | 78,039, 78,045 | 12, 41 | 284, 376 |
| 2,000 certificate records, each of two structures | 354,002, 366,002 | 34, 591 | 845, 1,761 |

So a node spends a few milliseconds more in an epoch of the largest consortium. Shares and gates are attachments, and are not encoded.

Two `Deserialize` implementations borrowed `&[u8]`, which postbag cannot lend. Counts now take over the decoder's buffer, so they are still copied once.

Hashes and signatures stay on postcard. They are computed from the decoded value, so a type that is signed can never gain a field. That is a rule in
`docs/internals/compatibility.md`, and the fixtures' signatures enforce it.

A first version let a unit message accept any bytes, so that `()` could become a structure later. The authorization test sends every method a malformed
body to reach its decoder without an effect, and would then have founded groups. A unit now accepts only a well-formed structure.

## Shared changes

The first plan used `hash_version`, which a new setting increments anyway: a proposal would take the lowest one that covers its values. But an earlier
release cannot compute such a hash, so it would stop following the ledger when the version is *recorded*, up to 48 hours before it starts, and could
not be rolled back to in that time. An opaque map of future settings would avoid that, but would make every later setting an untyped string.

`feature_level` is one number that every release can hash. Kafka's `metadata.version` and CockroachDB's cluster version work in the same way. New settings
follow in a second version. The cost is that second round of signatures.

A gateway reports its release to one node of each group every 20 s, from its process and not from the simulated core. A field in the status poll would
have saved those four calls, but `status` also sends that poll, and would have reported the release of the command instead of the gateway's.

## Recorded messages

`serde-reflection` would cover every variant, but it keys types by name, and so cannot trace `Signed<T>` or `PerGroup<T>` with two parameters. The test
therefore records simulated traffic, and keeps a message if it shows a new field or variant. Decoding alone misses two swapped fields of one type, so each
message is stored with its tree of names.

## The check on real processes

`scripts/check-upgrade.py` runs 12 nodes, 6 gateways and a collector, here on three CPUs with 100,000 records a second for each member.

- Its first version restarted each node as soon as the previous one was healthy. A whole group was then upgraded within one epoch, so no mixed group ever
  evaluated one. Each node now stops at another moment after a close.
- The patch first set its new field where a group's view of liveness is created. No node ever received the value, because each new node inherits that view
  from its leader, and the first leader ran the old release. The check noticed, because it requires a log line for each addition with each kind of peer.
- In that run all 79 epochs were published, but one lacked a member in the epoch after its restart: its sketch missed every slot, while a compiler shared the
  three CPUs. Every gateway missed single slots in that run.

A second run, with the corrected patch and without the compiler, passed. It upgraded, rolled back and again upgraded all 19 processes, and raised the feature level. All 77 checked
epochs were published, and only a member that was restarting was absent or partial.
