# Totals for 13 months

Results are kept for 7 days, so nobody could ask what had changed since last month. The totals had to fit the store's one transaction, add
little to an epoch's writes, and answer for 13 months within 1 s. An hour can name ten thousand ports and ASes.

| Layout | Estimate | Outcome |
| --- | --- | --- |
| A row for each value and hour, ordered by value | A series is one scan, but each hour dirties a page for each value, and 95M rows take gigabytes | Rejected |
| One record for each hour | One write, but a series decodes all 95M rows | Rejected |
| Blocks of 256 values for each hour and day, in compressed columns | A series reads two blocks for each point, and a ranking reads whole days | Chosen |

The totals of the last hour stay in memory, and are stored with each segment of the address history. The ledger is their log, so an ordinary
epoch writes nothing for them, and they need no cursor of their own. Unlike a segment, adding to a total is not idempotent, and a commit
that reports an error may have succeeded. The transaction therefore also stores the last epoch that the totals include.

`measure_trends_of_13_months` fills 397 days, with four results an hour. These are single runs of a development build with a warm page cache.

| Distinct ports | 100 | 10,000 |
| --- | ---: | ---: |
| File, in MB | 3 | 143 |
| Opening it, in ms | 2 | 150 |
| A series of 9,529 hours, in ms | 43 | 123 |
| A series of 398 days, in ms | 2 | 6 |
| A ranking, in ms | 2 | 111 |

Real hours have 360 results, so their counts compress less well than these.

A total counts releases, not distinct sources. Distinct counts cannot be added from hours to days, and would need a sketch for each
value. A port has only its epochs, because a result does not say how many sources probed it.
