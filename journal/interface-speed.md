# Speed of `verify` and the HTTP API

`scripts/measure-interfaces.sh` at 100 to 1M sources showed nothing superlinear, and two costs that
were larger than the job needs. All runs were on a shared machine at a load of 100 to 200.

## `verify`: parse from memory

`serde_json::from_reader` takes one byte at a time. Now a line is read into memory and parsed there.
On one result of 1M sources (176 MB), alternately, in seconds:

| Run | Reader: user | system | Memory: user | system |
| --- | ---: | ---: | ---: | ---: |
| 1 | 1.84 | 0.23 | 0.75 | 1.35 |
| 2 | 1.83 | 0.22 | 0.73 | 0.87 |
| 3 | 2.11 | 0.23 | 0.60 | 0.03 |

User time fell 2.5 to 3.5 times. The cost is the peak, from 130 to 312 MiB, and the page faults for
it: in run 1 they cancelled the whole gain. I had expected the extra memory to be free. A later run
took 0.76 s in all. I kept the change because memory still follows one result, not the file.

Splitting the file into lines would have been shorter, but it would reject the output of `jq .`, which
the reader accepted. So an incomplete result doubles the buffer and is parsed again. I did not try a
memory map, which needs `unsafe` and does not work on a pipe.

## `explain`: search the encoded body

One epoch hid this cost: the newest result is cached, and `explain` took 2 ms of CPU at 1M sources. But
it searches 60 epochs by default, and expanded, validated and re-encoded each older one to find one
source. Now it scans the encoded columns. The three groups have signed the body, so it needs no
validation here. On 5 epochs of 50,000 sources, alternately, in CPU milliseconds a request:

| Expanded | Encoded |
| ---: | ---: |
| 69.0 | 12.5 |
| 62.9 | 15.6 |
| 69.4 | 11.4 |

The old binary had link-time optimization and the new one did not. The newest epoch no longer comes
from the cache, which costs 20 ms instead of 2 at 1M sources. Sixty such epochs were not measured.

## Left alone

- A whole result of 1M sources takes about 0.8 CPU-seconds to serve, at about 200 MB/s.
  `/sources` pages through it for clients that need less.
- `/v1/decisions/stream` compares two lists even when nothing has changed: 20 ms at 65,536 entries.

## Release 0.1.0

Medians of three runs, by the number of sources. The machine was an idle AMD EPYC (Zen 3) virtual machine.
`scripts/measure-interfaces.sh` writes flow files in which three members each receive 5 probes from every source. It decodes
one, replays all, verifies the result, and queries a gateway.

### Commands

| Command | Measure | 100 | 10,000 | 100,000 | 1,000,000 |
| --- | --- | ---: | ---: | ---: | ---: |
| `decode` | CPU ms | < 10 | 60 | 540 | 4,550 |
| | Wall ms | < 10 | 70 | 580 | 4,760 |
| | Peak MiB | 16 | 22 | 22 | 22 |
| `replay` | CPU ms | 2,730 | 2,780 | 5,520 | 19,840 |
| | Wall ms | 2,850 | 2,870 | 3,680 | 8,890 |
| | Peak MiB | 117 | 122 | 174 | 584 |
| `verify` | CPU ms | < 10 | 10 | 70 | 550 |
| | Wall ms | < 10 | 10 | 80 | 550 |
| | Peak MiB | 17 | 24 | 57 | 309 |
| Gateway start | CPU ms | 120 | 116 | 235 | 375 |
| | Peak MiB | 55 | 65 | 95 | 194 |

- `decode` reads 5 records a source, and streams.
- `replay` reads 15 records a source. Its CPU time includes the nine aggregators, whose cost for one
  epoch dominates small inputs. Its peak is that of the largest process.
- `verify` holds one result at a time, so its memory follows the largest result and not the file.

### HTTP API

CPU milliseconds of the gateway, background work included, as the mean of 3 requests; one request for
`POST` and `DELETE`. The wall time is the least of them.

| Request | 100 | 10,000 | 100,000 | 1,000,000 | Wall ms at 1M | Bytes at 1M |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| `/` | 0.4 | 0.6 | 0.5 | 0.4 | 0.4 | 3,209 |
| `/healthz` | 0.4 | 0.6 | 0.4 | 0.4 | 0.5 | 3 |
| `/metrics` | 0.6 | 0.5 | 0.4 | 0.5 | 0.5 | 8,540 |
| `/v1/status` | 0.6 | 0.5 | 0.5 | 0.5 | 0.5 | 1,269 |
| `/v1/alarms` | 0.4 | 0.5 | 0.4 | 0.4 | 0.5 | 2 |
| `/v1/allowlist` | 0.4 | 0.4 | 0.4 | 0.4 | 0.5 | 2 |
| `/v1/explain/{address}` | 1.0 | 1.3 | 3.2 | 12 | 9.1 | 699 |
| `/v1/epochs/{epoch}` | 0.9 | 13 | 115 | 705 | 521 | 176,226,403 |
| `/v1/epochs/latest` | 0.8 | 15 | 121 | 730 | 562 | 176,226,403 |
| `/v1/epochs/latest?summary=true` | 0.7 | 0.8 | 0.7 | 0.6 | 0.6 | 205 |
| `/v1/epochs?after=0` | 0.9 | 17 | 104 | 680 | 518 | 176,226,403 |
| `/v1/stream?after=0&limit=1` | 0.9 | 16 | 119 | 664 | 500 | 176,226,424 |
| `/v1/epochs/latest/sources` | 0.7 | 0.9 | 2.1 | 14 | 12 | 17,271 |
| `/v1/epochs/latest/sources?order=weight` | 0.8 | 0.9 | 2.3 | 12 | 12 | 20,113 |
| `/v1/epochs/latest/sources?search=11.0.0` | 0.6 | 0.7 | 0.6 | 0.6 | 0.6 | 261 |
| `/v1/blocklist?format=text` | 0.6 | 2.7 | 14 | 14 | 8.8 | 991,339 |
| `/v1/blocklist?format=json` | 0.7 | 11 | 60 | 64 | 40 | 14,950,626 |
| `/v1/blocklist?format=nftables` | 0.9 | 3.7 | 21 | 20 | 15 | 2,105,846 |
| `/v1/blocklist?format=bird` | 0.7 | 3.2 | 16 | 14 | 11 | 2,171,473 |
| `/v1/submissions/{epoch}` | 0.6 | 0.7 | 0.7 | 0.7 | 0.5 | 45 |
| `POST /v1/allowlist` | 1.7 | 3.8 | 10 | 8.7 | 9.1 | 97 |
| `DELETE /v1/allowlist/{address}` | 1.5 | 3.6 | 11 | 9.8 | 10 | 97 |

The gateway's peak over all requests was 65, 91, 123 and 229 MiB. The JSON of a result is
written while it is sent.

- The blocklist stops growing at 65,536 entries here, because a member submits the hosts of at most
  [`ipv4_row_capacity`](../docs/internals/sketch.md) sources.
- `/v1/decisions/stream` took 70 to 93 ms of CPU time for 8.8 MB at 1M sources, with or without
  `startup=true`, because it [repeats recent changes](../docs/operating/blocklist.md#crowdsec-bouncers) and all entries were new.
- `nft -f` loaded a list of 50,000 entries in 0.5 to 0.8 s, in a separate run.
- The requests read the newest result, which the gateway keeps decoded. The first request for an
  older one also decodes it.
- `/v1/submissions` answers 404, because the gateway took no part in the replay.
