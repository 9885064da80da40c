# Flow decoding

## Problem

The collector's budget is 83 ns a record (12M records per CPU-second). The receive loop alone, with
every datagram rejected, measured 21.6M to 22.3M records per CPU-second, or 45 ns. That leaves under
40 ns for decoding and classification.

All times here come from a 32-thread AMD EPYC virtual machine with a load average of 50 to 200, so
every core had a busy sibling thread. Instruction counts (callgrind) do not depend on that. The input
is the generator's spoofed flood in IPFIX: 11 fields a record, decoded from memory, best of 100 passes.

## Options

| Decoder | ns a record | Instructions a record |
| --- | --- | --- |
| 1. One record at a time, from a table of compiled field locations | 33.8 | not counted |
| 2. One field at a time across the set; each integer read as a masked 8-byte word | 31.5 | 371 |
| 3. One field at a time, with the loop specialized for lengths 1, 2, 4 and 8 (chosen) | 21.2 | 207 |

The instruction counts are the sums over the decoder's largest functions, and include 47 for the
exporter health counters.

Wrong guesses:

- Option 1 was expected to take 10 ns. A record with 16 optional fields is about 120 bytes, and the
  decoder tested every field's presence for every record.
- Option 2 was expected to fix that, and gained 7%. The masked read avoids a branch on the length, but
  pays a multiplication and bounds checks for each value, and the time conversion was not inlined.
- What worked was `chunks_exact` over the records with a constant field length, which needs no
  `unsafe`. Templates with variable-length fields go through the same code as runs of one record, so
  there is one decoder, not two.

sFlow was changed to fill each record in its final position instead of returning it by value: 59.0 to
43.6 ns on ordinary traffic, and no change on the flood (41.0 and 41.5), so that gain may be noise.

In the listener thread's profile after option 3, decoding is about 26%, classification 18%, and most
of the rest is the kernel, chiefly copying datagrams.

Not tried then ([later it was](collector-speed.md)): `UDP_GRO`. On loopback the generator's segmentation offload would turn 44 datagrams into
one read, which would improve the benchmark more than any real network. `SO_REUSEPORT` does not help
one large exporter; several listeners do the same job explicitly.

## Decisions that are not about speed

- **No buffering of data that precedes its template.** Buffered records would count in the wrong
  epoch. Saving templates to disk covers the usual cause, a restart.
- **Egress records count by default.** Dropping them would silence an exporter that meters only on
  egress. The exporter's health warns when both directions appear, and `external_interfaces` filters.
- **nfdump's CSV is already scaled.** Real output of nfdump 1.7.1 showed 30,000 packets for one sample
  at 1:30,000, and port 0 for every ICMP type. Guessing the interval from the greatest common divisor
  was rejected: an unsampled file of equal flows would be misread. A configured interval is undone.
- **pcap framing is ours.** The first version used pcap-parser 0.17. Fuzzing found an arithmetic
  overflow in it after 33 CPU-seconds (a pcapng block shorter than its header), and it replaced every
  read error, such as a truncated gzip stream, with one without a cause.
- **Mixed samplers in nfdump's CSV** were later found to be misread: 1,000 and 512 gave an interval of 8.
  Intervals are now inferred for each input interface, and rows that still look multiplied are an error.
  1,000 and 2,000 on one interface cannot be told from flows of two equal packets.

## Checks

All 30 vendor captures (348 records) decoded to their expected records on the first run. Resaved CSV
and JSON files showed three silent misreads, now fixed: lines ended by a carriage return alone gave no
records, and two malformed protocol names became an unknown protocol.

The specifications were available only in excerpts. Template withdrawal over UDP, template
replacement and sequence numbers were compared with quotations of RFC 7011, and the expanded flow
sample with a quotation of sFlow v5. The rest relies on the captures, softflowd and nfreplay.

## Fuzzing

Each target of `fuzz/` ran under libFuzzer with overflow checks, a 10 s timeout and a 512 MiB memory
limit, seeded with real exports (goflow2: samples that we wrote). The limit was 600 CPU-seconds with
inputs of up to 4 KiB, and then 25 to 40 more with up to 64 KiB. Apart from the overflow in
pcap-parser, after which `capture_file` ran again in full, there was no panic, timeout or memory fault.

| Target | Executions in the first part, millions | Covered edges |
| --- | --- | --- |
| `netflow5` | 50.7 | 203 |
| `netflow9` | 15.4 | 1,752 |
| `ipfix` | 16.3 | 1,836 |
| `sflow` | 43.3 | 379 |
| `ipfix_file` | 5.9 | 2,003 |
| `capture_file` | 15.1 | 2,454 |
| `nfdump_file` | 7.1 | 1,186 |
| `goflow2_file` | 25.2 | 2,865 |

## Exports that are not plain flows

Self-made exports showed false votes and silent gaps: totals read as deltas (a steady 30,000 packets a
second became a flood of 120,000), two events for one probe, a relay's second router supplying the
interval, and counters, selectors and tunnels that were not read.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Totals | Dividing by the duration, without state: right for a steady rate, but each record repeats all earlier probes. Ignoring them: some exporters send nothing else. | A table of flows, keyed by a seeded hash that includes the start time |
| Events | Counting only creations, or only deletions: Cisco ASA omits the creation of a short flow, and a long flow's deletion comes hours late. | The same table; a flow's first event counts as one packet, which a later counter repays |
| Options behind a relay | Keying them by port: some routers announce from another port. The own port first, then any: an unsampled router still borrowed its neighbour's 10,000. | Borrow only from a port without flow templates |
| Implausible intervals | Swapping the bytes: 1,048,576 is both 4,096 swapped and Arista's default. One limit of 65,536: it hides real floods at that default. | Discard above 2^20, and outside sFlow the multiples of 2^16 above 2^16 |
| Tunnels | Always opening them: a UDP flood to port 4789 would hide behind any inner header. | Open them unless they enter the member's space from outside |
| A pseudowire's payload | The first nibble, which read MAC addresses as IP headers | Validate each reading by its checksum or addresses |

`sodalis decode` keeps printing what was exported, so it still agrees with other decoders on all 30 vendor
captures. Only templates with such elements leave the column-wise path.

Cisco's NSEL guide, read in excerpts, says that an update accompanies a teardown. It does not say whether
both carry the same bytes, so a deletion within a second of an update, with equal packets, is taken for a
copy. No capture of a real firewall with updates, or of an exporter with only totals, was available.
Elements 23 and 24 are the reverse direction at some exporters and a copy at others, so they count only
where 1 and 2 are absent or 0.

## Element numbers

A model wrote `templated/element.rs` without a copy of IANA's IPFIX registry. Every IANA number in it was later
compared with the registry's copy in Debian's `python3-ipfix` 0.9.7. Cisco's element 40005, the NetFlow v9
scope types, and the values of `firewallEvent`, `natEvent`, `flowEndReason` and `biflowDirection` were compared
with the tables of several public decoders each. None differed.

## Precedence and defaults

Templates are keyed by exporter address, source port, version, domain and ID. Withdrawals apply only in
`.ipfix` files. At a listener, a v9 template expires 90 minutes after its last refresh. Data without a
template is skipped and counted. An IPFIX message with inconsistent lengths yields no records; in the other
protocols, the records before a fault count. Vendors' elements and sFlow counter samples are ignored.

| Field | Read from, in order |
| --- | --- |
| Sampling interval | The record; options of its sampler, template, interface, metering process, line card or domain |
| Its encodings | Elements 309/310, 305/306, 50, 34, 396/397, 307/308, 398/399, 311, 329 to 332; selector statistics |
| Addresses | The last pair that is not all zeros |
| Counters | Elements 2 and 1; total, initiator, link-layer, transport, dropped or post counters |
| TCP flags | The low 8 bits; each flag's counter |
| ICMP type | Elements 176, 178, 32 or 139; the destination port |

A record without a packet count is one packet, and one whose counters are 0 is skipped. TCP flags of 0 are
unknown. Sampled headers are read through VLAN and bridging tags, PPP, MPLS and Ethernet pseudowires.

In an exporter's first 30 minutes, a first running total without a start time counts as at most 8 packets. After an outage of over 30
minutes a collector reloads only the intervals. After an exporter's first million records, the counts of missing fields are
estimated from one datagram in 31.

- Options serve another source port only if their own port sends no flows, because behind a relay each
  port is another router. Of several such intervals, the lowest applies.
- A record that names a sampler gets that sampler's interval from any domain of its exporter. If no
  record names one, and all samplers of the domain agree, their interval applies.

An egress record whose input and output interface are equal has no direction, because softflowd uses
that field for the order of the addresses.
