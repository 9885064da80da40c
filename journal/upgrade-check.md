# Checking the upgrade from 0.1.0

The fixtures show that each stored format opens. They do not show that a consortium of real processes
can follow the changelog, or that a script written for 0.1.0 still works.

## Method

0.1.0 deployed 9 nodes, 6 gateways and a separate collector on loopback, by its own guide. It got
NetFlow traffic, an allowlist, five outputs, a backup, and a second configuration version with a rotated
key. It was stopped during the uploads of an epoch, once with SIGTERM and once with SIGKILL. 0.2.0 then
started on the same directories. The second run also signed the changelog's third version.

| Compared | Outcome of the second run |
| --- | --- |
| Ledger | 230 entries verify from the first. The open epoch and the next one are withheld. |
| 252 stored results and submission records | Every field of 0.1.0 is equal. |
| Allowlist and backup | Read, and extended |
| A `cluster up` directory | 232 entries verify, and `cluster.json` keeps its fields. |
| Status, content type and JSON fields of 20 other gateway requests | None is lost. |
| Metrics of a node, a gateway and a collector | Only `expired_reports_total` is gone. |
| The benchmark's figure names | Equal |

## What reading the formats found

- The new 32 MiB limit on a sketch applied to every version in a history. A signed version cannot be
  changed, so one large layout would have kept `consortium.toml` from ever opening. The limit now exempts
  `hash_version = 1`. A new check on a signed format must exempt what is already signed.
- The outbox's encoding changed without a version. An old file was discarded only because its signature
  did not parse as a boolean. It now has a tag.

## Wrong guesses

- I expected the old fixture recipe to work. It copied the disks 1 s after the close, when a node now has
  its shares in memory only, so the restored epoch failed with `lost_shares`. It copies at 1.8 s.
- Three cluster tests uploaded five submissions in turn. A receipt now waits for the result or a stall, so
  the later uploads missed the seal. They upload concurrently.
- A stalled disk delayed receipts past the seal: copies start after 1 s, and were hedged 1.5 s later.
  Either delay alone had passed. The hedge now starts after 1 s.
