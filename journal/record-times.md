# Record times and exporter identities

## Problem

The collector dropped each record's time, and several mechanisms then guessed it back. One inferred the active timeout of an
exporter without times from a flow's third record, and read files twice to do so. Another inferred the export delay of a CSV
file from the order of its rows. Each wrong guess listed steady senders or hid a flood.

## Decisions

**Age instead of time.** A record carries the difference between its export header and its last packet. The router's clock
offset cancels. Headers have whole seconds, so the age can be wrong by up to 1 s.

**Records without times.** There were three options for an exporter without `export_interval`:

| Option | Outcome |
| --- | --- |
| Keep inferring the timeout | Needs three records of one flow, and reused ports mislead it. |
| Give no flood verdict | Safe, but a member that ignores the warning never reports a flood. |
| Spread over 60 s (chosen) | Steady rates are right for every shorter timeout. A flood reaches its true rate only after a minute. |

**Replay keeps dating a record by its end.** Dating it by its export would equal live traffic, and would need no rule for the
start of a file. But converters write all records with one export time, and the manual promises the end time. A file's complete
part therefore starts at its first export, or, without export times, one inactive timeout after its earliest record.

**Source ports.** Behind a relay, two routers often differ only in the source port. Making the port part of the identity was
rejected: an exporter that opens a socket for each export would stay in its warm-up for ever. A new port is a new exporter only
if another port of the same stream has been in use for 2 s, and was heard within 65 s. Two routers that share address, port and
domain remain one exporter, because nothing in their datagrams differs.

## Brute force

A connection is now summed for each exporter, and judged by the largest sum. That replaced counting equal first and last records,
which failed when two exporters cut a connection differently.

A gap between a connection's records shows that one may be missing. Before, every connection that spanned any loss of the member
was discarded, which showed a prober those losses. The price of the new rule is that a session of under 130 s whose middle records
are lost counts after 90 s, unless the loss is a [public fault](bugs/fault-lists-ssh-sessions.md). Sixteen of them at each of three members are needed for a listing. Never counting a connection
with a gap was rejected, because an attacker that pauses for longer than the inactive timeout would be exempt.
