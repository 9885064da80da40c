# The ranking of a full list

## Problem

0.3.0 ranked by members, then recency, then packets, then address. Beside 60,000 light scanners, a source of 200,000 probes was
unblocked after one silent epoch, and of equal hosts only 1% of the highest tenth of the addresses was listed. With 150,000 bots,
28,000 of the 50,000 entries were replaced in each epoch, although only 1,700 hosts were new.

## Options

All options rank by the highest member band and packet level in the expiry window first. They differ in how they break ties. The
figures are calculated, not measured, for a botnet whose hosts are each active for 100 epochs, with an expiry of 60 epochs.

| Ties go to | Entries replaced in an epoch | Verdict |
| --- | --- | --- |
| The earliest listing | Up to all of a short list, because the oldest listings are about to expire | Rejected, although it needs no state |
| A keyed hash | 1.25%: an entry leaves when it expires, and when a new host has a better hash | Used for a first selection |
| Current entries, then the hash | 1.25%: a free position often goes to a host that is no longer active | Rejected |
| Current entries, then the most recent release, then the hash | 0.9%, which is less than the botnet's 1% | Chosen |

The hash's key is random in each process. The stored entries are the current ones after a restart, so the key need not be stored.
Each policy with `max_entries` has its own current entries, in a bounded cache that outputs, requests and `explain` share.

## Saying so

A `text` response has only the header `Sodalis-Omitted`. An enforced list never had a comment over HTTP, and a parser that meets its
first one during an outbreak would fail at the worst time. A `text` file already has comments after every withdrawal.
