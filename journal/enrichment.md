# The AS, country and tags of an entry

Members asked who a listed source is, and wanted to spare research scanners. The list has up to 2M entries and is rebuilt in each
epoch, so the question was where that information lives.

| Option | Cost | Outcome |
| --- | --- | --- |
| Strings in each entry | The entry is no longer `Copy`; two or three allocations for each entry in each epoch | Rejected without building it |
| Look up when a response is rendered or a policy applied | Nothing stored, but each output with an AS condition repeats 1M lookups in each epoch, and events need a second path | Rejected without building it |
| Flatten the databases into ranges at the start | Linear joins, but a city database has millions of networks to decode at each reload | Rejected without building it |
| A pointer to an interned record, copied from the previous list | 8 bytes an entry, and lookups only for new entries | Chosen |

Interned records are never freed. Their number is bounded by the databases and lists, not by the results.

`measure_botnet`, release build, with a real GeoLite2 country database, an AS database built from a public table of IPv4 ranges, and a
tag of 100,000 addresses. The runs alternated on two cores of a heavily loaded machine, for 40 s each. Times are medians in milliseconds.

| 1M hosts, 1% replaced in each epoch | Without | With |
| --- | --- | --- |
| Result to blocklist | 500, 564, 578 | 503, 617, 692 |
| The first list, in which every entry is looked up | 404, 524, 664 | 586, 794, 1,010 |
| Result to stored events, with the trends' lookup of every source | 1,183, 1,463, 1,569 | 1,355, 1,798, 1,849 |
| Resident MiB after 15 epochs | 985, 949, 870 | 1,021, 858, 859 |

With 30,000 hosts, one run each, the list took 12 and 21 ms (the measurement polls every 10 ms), and an epoch wrote 73 and 83 kB.
A list of 1,000 lines is parsed in 4 ms, and one of a million in 0.6 s.

The fields and CSV columns are absent without `[enrichment]`, so a client of 0.3.0 that counts columns keeps working.

## Prefix lists

The reader of `address_space` files takes every word as a prefix, which suits a member's own list. Other people's lists have
descriptions, headers and JSON, so tags have a reader that picks out the addresses. Its risk is a silent misread, which for an excluded
tag gets a scanner blocked. So it refuses a word that resembles an address, a later line without one, and two addresses that may be a range.

Of 93 variants of three samples (encodings, separators, titles, line ends), 85 gave the same prefixes and 5 were refused with the line or
cause. The other 3 were empty files, which the first version read as empty lists. A failed download leaves exactly that, so they are now refused.
