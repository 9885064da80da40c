# Long-term keys, approvals and the pool of proposals

## Problem

In release 0.3.0, rotating one group's signing key took 17 commands and a manual step at every member. With four of six members idle,
epochs were withheld. Operators also ran a consensus protocol by hand: `sign` kept a record of every signed number, and `--abandon`,
`--after` and `--rival` existed to get past that record. Once the ledger orders versions, signatures only authorize, and all of that can go.

## Who vouches for a rotated key

| Option | Verdict |
| --- | --- |
| Members accept whatever three operators sign | Three operators could put their own keys in the fourth's name. |
| Each group's keys carry a certificate from its long-term key | A second signed object, which needs its own protection against the replay of a retired key. |
| A proposal that changes a group needs that group's own signature | Chosen. The signature already covers the parent, so nothing can be replayed. |

A group without `operator_key` uses its signing key in that role. Adding the long-term key is then an ordinary change, signed by the key that members
have approved, so an upgraded consortium needs no code of its own. The price is that a leaving operator can hand its approval on, as it could its key.

A rotation still needs three operators. If one could record a version alone, a faulty one could cancel every other proposal by rotating in each
epoch. A rotation of signing key and authority takes four commands: `keys rotate`, `propose --sign`, and two `sign`. Replacing an authority
took two versions; one is enough, because nodes present a certificate from each authority.

## What an unapproved version does to a member

The gateway used to refuse the version, and so lost the results too. It now follows every recorded version, and abstains. Abstaining alone is not
enough, for two reasons that we found only while writing it:

- TLS names a peer by its group, and a recorded successor is trusted before its version starts. It would receive its predecessor's shares.
- Refusing the version also kept out an authority that operators had put in the member's own name, which can pose as a collector or as the gateway.

So gateways and collectors filter authorities at each handshake. For the member's own, a list in the key directory would have cut off collectors that
0.3.0 set up. "In the installed file, or the issuer of my own certificate" needs no new file.

New `networks` of a group no longer need approval. Abstaining would not stop the gateway's connections to them, and only refusing the ledger would.

## The pool

| Option | Verdict |
| --- | --- |
| Groups push proposals to each other | Needs a quota for each sender in every Raft log, and a faulty group can write to those logs all day. |
| Each node keeps a file, and nodes gossip | A second replication mechanism. |
| A group logs only what its operator submits; commands and leaders read all pools and merge signatures | Chosen. A leader logs a foreign proposal only once it is fully signed. |

An unsigned proposal is invisible while its proposer's group is down. Every signer stores the signatures that it has seen, so none is lost after that.

## Removing a group

`PerGroup` always has `a`, `b` and `c`, as do share positions and stored formats. Only `d` can therefore be removed, and another operator leaves by
handing its letter to the operator of `d`. Arbitrary sets of three would have touched every use, for a rare operation.

Doing both in one version was a mistake: for 160 s, one operator was trusted as both groups. It now takes two versions.
