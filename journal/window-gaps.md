# Marking the votes that a fault removes

## Problem

A restart, a lost disk or a collector's outage removes probes from the scan window, and so votes from up to
60 later epochs. Only the fault's own epoch was marked. A review found it by reading the code.

## The mark

| Option | Outcome |
| --- | --- |
| Write the window before the header | Its size, and so the header's time, follows the traffic. It does not help after a lost file. |
| Log probes as they arrive | Disk writes that a sender controls, and still no help after a lost disk or a collector's crash |
| Partial for a whole window | A restart of most gateways would withhold ten minutes of epochs |
| Derive it from the ledger, at a path of its own | Built first, and deleted. The reader of a result did not see it, and every late member and failed epoch counted. |
| Derive it from the ledger, as a field | Rejected on paper: it changes as retention deletes entries, and one result does not verify it |
| A third value of the signed flag | Chosen: `gap` is none, `Window` or `Epoch` |

The mark needs no file, because a start is itself a fault, and later than any that the process has forgotten.
It follows only from losses that make a member partial, from those of epochs that the gateway skipped, and from
a step of the clock. It lasts for the window and the vote lifetime, whether or not a probe was really lost,
because that would depend on traffic. So every member has it for ten minutes after a consortium starts.

A second review found that a collector with a lost disk skips data until the exporter repeats its template, which
can take 30 minutes. Those epochs now have a window gap too. They are not partial, or one forged datagram an epoch
to each member would withhold every result.

## Losing less

At SIGTERM the listeners flush, and the open epoch enters the saved window but not the baselines, which a part
of an epoch would lower. The next process may close the same epoch again. A collector's retry could then count
twice, so a request that names an earlier process loses its counts of the first epoch. Saving the sequence
numbers would keep that one request, in an epoch that is partial anyway.

## A lost list of collectors

A gateway that lost its disk while one of two collectors was down counted as full.

| Option | Outcome |
| --- | --- |
| Require `expected_collectors` | A configuration of 0.1.0 would not start |
| Partial until an administrator confirms the list | Every new member would start partial |
| Each collector stores a copy, and sends it with its counts | Chosen. The gateway remembers removals, so an old copy does not undo one. |

One case remains: the gateway and every running collector lack a list that has the stopped one. That looks
like a first start, and only `expected_collectors` covers it.

## A collector's full queue

An overflow after any failed call was `collector_unreachable`, so load alone could name a member.

| Option | Outcome |
| --- | --- |
| Always `queue_full` | An outage within the stated capacity would remove votes unmarked |
| Partial after 1 s without an answer, even without an overflow | A gateway that is only late would be partial |
| Partial if it overflowed, and heartbeats had no answer for 1 s | Chosen. As for a suspended socket, it shows one bit about the traffic during an outage. |
