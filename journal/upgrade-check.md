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

## From 0.3.0 to 0.4.0

The release binary of 0.3.0 ran 9 nodes, 5 gateways and 5 separate collectors for 29 epochs, with traffic and an allowlist entry. It backed up one
gateway and one node, and was stopped in the middle of an epoch. 0.4.0 at `ec810099` then started twice. The comparison covered every field of 29 results, 29 submission records, 10,509 events,
about 10,500 blocklist entries, the allowlist, and the history of 60 hosts.

| Start | Outcome |
| --- | --- |
| On the same directories | Everything is equal, apart from what later epochs add. 37 results verify from the first. |
| 0.4.0's `backup` into the backup of 0.3.0 | The old events stay byte for byte, and the snapshot is added. |
| All disks empty; the nodes restored from either backup and resumed by a checkpoint, and the gateway restored from its backup | Everything is equal. 46 results verify from the first. |
| A gateway without a backup, in that run | The results, blocklist and history are equal. Its events have new ids, and its receipts are lost, as documented. |

The fixtures of 0.1.0, 0.2.0 and 0.3.0 have not changed since their releases, and a test opens each of their directories. None was a backup. Up to 0.3.0, a backup
holds files in the formats of a data directory, and from 0.2.0 the response of `/v1/events`. A test now assembles one from the `history` fixtures of 0.2.0 and later. No binary
of 0.1.0 or 0.2.0 was run.

`scripts/check-installation.sh` failed at its third installation, without a message, because the new crate `sodalis-intake` had no `LICENSE`. With
the file, that installation passes too. The script takes about 75 CPU-minutes.

## The run on the release's build

The run on `22500c49` **failed** after 4 of its 15 minutes, and was not repeated. Every process had been upgraded, and the rollback had reached group `a`. In one epoch all six gateways then missed both slots and abstained,
so the epoch was withheld, and `sodalis status` failed. The cluster shared two cores with a second cluster and a model check, and was moved to other cores at about that time. A lack of CPU time is the likely cause, but is not proven.
The rest of the rollback, the second upgrade and the raise of the feature level did not run.
