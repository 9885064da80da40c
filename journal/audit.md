# Audit against specifications and defaults

A reading of the code by someone who did not write it.

## What was read

| Document | Source |
| --- | --- |
| sFlow v5 | The XDR definitions with their comments. Later also sections 2, 3, 5 and 6, the appendices, and the data sources and samplers of the MIB |
| RFC 7011 | Sections 3 to 10.1, but for the last page of 8.1. Not the rest of 10, nor 11: they concern transports and TLS |
| RFC 3954 | Sections 3.2 to 10 |
| RFC 5655 | At first only its abstract. Later sections 7, 8.1, 8.2.17, 8.2.18 and 9 to 11, but for the end of 8.1.4. Not the rationale, the other element definitions or the appendices |
| openraft 0.10.2 | The comments of `RaftLogStorage`, `RaftLogReader` and `RaftStateMachine` |

## Mismatches, fixed

| Requirement | Before | Now |
| --- | --- | --- |
| RFC 7011 9.1: a message with inconsistent lengths is discarded | Its earlier records counted. An overlong variable-length field suggests a wrong template, so they may be garbage | It yields no records. Templates that precede the fault are still learned |
| RFC 3954 9: an expired template is not used | No expiry | 90 minutes at a listener. None in files, where a capture may be assembled from parts |
| RFC 7011 3.4.2.1, RFC 3954 6.1: scopes combine, and include line cards and metering processes | The last such option set the sampling interval of the whole domain or template | A record that names its line card, process or interface gets that one's interval |
| RFC 7011 9.1: non-zero padding is not malformed | 4 to 7 such bytes in a template set discarded the message | Accepted |
| RFC 7011 8.1: a withdrawn template is not used, except over UDP | IPFIX files ignored withdrawals too | Applied, also those of all templates |
| RFC 5655: a reader of compressed files supports bzip2 | Only gzip and zstd | `.bz2` is read |
| sFlow: interface `0x3FFFFFFF` means none | Read as an index | No interface |
| sFlow: `drops` counts the samples that an overloaded agent lost | Ignored, so a flood's rate was silently too low | A metric, a warning and [a correction](bugs/sflow-agent-drops.md) |
| sFlow: data sources sample independently, so one packet may yield several records | Counted twice | [Duplicates are removed](#packets-that-are-metered-twice) |
| RFC 5655 7.2, 7.3.1: templates and options only should precede their data | Earlier data was skipped, or counted as unsampled | [A lookahead](#missing-sampling-intervals) |
| XDR pads opaque data to 4 bytes | An sFlow structure of another length misaligned the rest of its datagram | The padding is skipped |
| A new directory is durable once its parent is synced | `keys create` synced the files and their directory, but not its parent. A data subdirectory that existed at the start was assumed durable | Both parents are synced. No test covers this: it needs a real power loss |

Share files, result bodies, the outbox, the allowlist, the pinned configuration and both databases
sync contents and names before they acknowledge. The Raft store meets its contract. It omits
`save_committed`, and takes the documented alternative: no answer until a new entry is applied.

## Deviations, kept

- A NetFlow v9 option with the scope System applies to another source ID only until that announces an
  interval, so that a line card keeps its own. The same holds for IPFIX options in domain 0. The scopes
  of an exporting process and an exporter address mean the whole domain.
- RFC 5655's optional metadata is not read: checksums, signatures, and the exporter's address. A
  damaged file is an error, and not resynchronized (10.3). Each file is its own session.
- An sFlow sample's bytes are its frame length, which is 18 above the IP length on Ethernet. The size
  limits of the amplification vectors do not correct for it.
- NetFlow v9 templates are also keyed by the source port, which RFC 3954 5.1 omits, so that two
  exporters behind one address do not mix. `ignore_source_port` gives the RFC's key.
- A change of an exporter's clock does not discard its v9 templates (RFC 3954 9). They expire by
  arrival time.
- Only UDP is supported, without the SCTP that RFC 7011 10.1 requires, and without DTLS.
- The low 11 bits of a microsecond timestamp are not masked (RFC 7011 6.1.9). Times are kept in
  milliseconds.
- At a listener, data that precedes its template is not buffered ([flow-decoding.md](flow-decoding.md)).
- Blocklist files are renamed without a directory sync. They are derived, and rewritten at the start.

## Scaled nfdump counters

By default, one sample at 1:1000 counted as 1,000 sampled packets, so one packet to a flooded
destination was a vote. The greatest common divisor had been rejected because equal flows would be
misread. Requiring 8 distinct pairs of packet and byte counts, all with the divisor, removes that
case. Refusing such files was the alternative; it would have refused nearly every ISP's export.

On 62,590 generated NetFlow v9 records that went through nfcapd and nfdump 1.7.1, every record got
the interval 1,000.

Inferring it for each input interface still left silent misreads. An interface with under 8 distinct
rows at 512, beside one at 1,000, got their common divisor 8, so one sample counted as 64. A divisor now
counts as an interval only if some row is a single packet at it. Otherwise the interface's own divisor
applies, with a warning. Egress rows are grouped by their output interface.

1,000 and 2,000 on one interface cannot be separated row by row. Sampled packet counts are a mixture of
Poisson distributions, which bounds the rows with 2 packets by those with 1 and 3, so an excess gets a
warning. The test has 500 rows at 2,000 among 2,000; a much smaller share is not noticed. Byte counts
were no help, because flows of equal packets are common.

The opposite fault appeared on 411,000 generated rows with one interval, through nfcapd: floods of 8,
16 and 24 equal packets were refused as a second sampler. A refusal now needs 8 packet sizes at the
suspected interval, and fewer cause a warning.

## Records that the benchmark reported as dropped

Two runs counted 18,211 and 4,875,177 fewer records than were sent. They were the only two with separate
collectors. A listener publishes its counters every 500 ms and a collector sends them every second, but
the last sample was taken after 1.2 s.

With 40 separate collectors on five loaded cores, the counters' last change came up to 1.4 s after the
traffic, polling included. One of six runs of the old benchmark missed 34 records, which the gateways
showed 3 s later. Six alternating runs that poll until the counters are stable missed none. The two
large runs were not repeated. Wrong guess: about 40 earlier runs failed to reproduce it, because the
supposedly old binary had been compiled with the fix.

## Missing sampling intervals

Options were already saved across restarts. Three cases remained:

| Case | Now | Rejected |
| --- | --- | --- |
| A file starts between two refreshes | When data lacks a definition, a second reader collects the first ones of the next hour | Buffering records, which is unbounded; always scanning, which decompresses every file twice |
| An outage of over 30 minutes | The intervals are kept for 90 minutes | Keeping them for good: an unsampled successor at that address would report false floods |
| Options arrive in another domain | Samplers serve domains without any interval | Also sharing the intervals of IPFIX domain 0 and the v9 scope System: that multiplied an unsampled domain by 1,000, and hid the interval that a domain announced later in its file |

A listener's first start, and goflow2 records without a rate, remain undecidable. They get an alert or
a warning.

## Packets that are metered twice

[A later fix](bugs/double-metering.md) removes duplicates by flow. Dropping all egress records of an exporter that has
ingress records would lose the traffic of interfaces that are metered only on egress.

Also rejected, after it was built: removing an egress record if its input interface had an ingress record
within two minutes. It cost 6 ns a record where directions alternate, and lost traffic without a warning:

| Input | Counted |
| --- | --- |
| One BGP record on ingress, then 1,000 UDP records on egress, as where only egress sees MPLS payloads | 0 of the 1,000 |
| An IPFIX file of two routers with the same interface index: 1 ingress record, then 1,000 egress records | 1 of 1,001 |
| The same file with the ingress record last | 1,001 of 1,001 |

softflowd turned out to export the order of a flow's addresses as its direction, so
`external_interfaces` had removed every record whose source is the higher address.

## Other caveats

Fixed: CSV times without seconds, which put a minute into one epoch, are refused. IPv4-mapped addresses
in text files are IPv4. Unknown protocol names, exporter settings that match no file, a file in another
time zone and the detector's warnings are reported. A collector's own `/metrics` omits record counts.

Not fixed: with an active timeout of 15 s, a steady flow's records overlap, so its epochs get 1, 1.5 and
0.5 times its rate. Spreading each from its arrival time would need that time in every observation.

## Duplicate uploads

A starved cluster had received 52 MB a member instead of 7. Hedging was blamed, but at most triples
the bytes. Retries were unbounded: a node that was catching up, or had no majority, refused only
after it had received the shares, and the gateway sent them again every 640 ms. A failed hedge also
started another upload while the first was still running.

Every attempt after the first now starts with a status probe. Uploads to one group within 20 s, in
virtual time, by the test `overloaded_group_gets_few_duplicate_uploads`:

| Every node of the group | Before | Now |
| --- | --- | --- |
| Refuses probes and uploads | 34 | 1 |
| Answers probes in 700 ms, uploads in 8 s | 3 | 1 |
| Answers probes at once, uploads in 8 s | 3 | 2 |
| Answers probes, and refuses uploads | 34 | 12 |

Rejected without building it: no hedge while the node is still receiving. A node behind a throttled
link is always still receiving, and its members would miss the seal. The bytes were not measured again
on a starved cluster.

## `truncated`

It is set only if a source has fewer than `min_reporters` rows, or at `max_expanded_prefixes`. Setting
it for every dropped vote would need one more shared bit, opened with a threshold of one, which
discloses that a member is over capacity. A threshold of one was the wrong assumption: the bit is
now an ordinary vote in a spare position of the activity summary, opened at `min_reporters`, so the
sketch's size is unchanged. It is published as `activity.incomplete_reports`. Folded into `truncated`
alone, it would be an opened value that does not follow from the result.

Reaching the detector's memory limit cannot be the condition, because every large spoofed flood does.
Only the steps that remove known votes set the bit. `spoofed_flood 3 1` (14 scenarios of 50M records an
epoch) set it in no report. A source that sends one record between two shrinks is dropped like noise,
without the bit.

## Restart after SIGKILL

`a_killed_cluster_restarts_with_its_ledger` failed once under load: six restarted nodes found their
addresses in use. The likely cause is that a killed process leaves the process list before its last
thread has closed its sockets. A process now waits up to 3 s for an address.

## Names and file boundaries

About 150 functions had one-word names, such as `validate`, `merge` and `open`, and now have a verb and a
noun. Marking each definition `#[deprecated]` made the compiler list its 770 uses, which a search by name
could not tell apart. Trait methods, `new`, `len` and the names that serde and libc require are unchanged.

Three files had gained a second job, and were split: share retrieval into queries, their handlers and
their client; the gateway's scheduler into the timer and the building of candidates; and the intake into
its interface and its merge tasks. A search for runs of six equal lines in the changes since `f083e22`
found only declarations of the same shape, such as `Rpc` implementations.

## A configuration version spread slowly

`guide_deploys_and_changes_a_consortium_without_losing_an_epoch` failed once on two cores, with
`late_configuration`. The cause was not the load. Each process polled one random endpoint of each group,
and the poll's duration had risen from 5 s to 20 s to save idle traffic. In that run a version reached most
nodes 11 to 12 s after its installation, twice, each time when their polls ended. The guide allowed an
installation one epoch ahead.

A node now also polls every endpoint of its own group. So all endpoints of a group have the version at
once, and with them every other process's poll of that group. Returning to 5 s would have left up to 12 s.
The guide now says to install on an endpoint, because no process polls another node.
