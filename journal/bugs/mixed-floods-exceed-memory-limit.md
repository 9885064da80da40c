# Several spoofed floods at once exceed the memory limit

- **Found by:** An independent model that checked the detector's new tables.
- **Symptom:** The detector alone took twice `memory_limit_mib`, and a gateway also copied the window after each close to save it. Below, each family gets 100,000 SYNs to port 443
  and 100,000 probes a second for 10 minutes, and then also 2.2M bare ACKs, all from random sources. The limit is 1,024 MiB, and the allocator keeps freed pages, as in a gateway.

| Peak MiB | Before, without saving | Now, with saving |
| --- | ---: | ---: |
| Live heap, before the ACKs | 1,183 | 704 |
| Resident | 1,420 | 1,006 |
| Live heap, with the ACKs | 1,892 | 1,307 |
| Resident | 2,026 | 1,490 |

- **Cause:** Each table of each family has its own part of the limit, and the parts add up to more than the whole. Copies came on top.
- **Fix:** The saved window shares the entries, and is encoded into a buffer of its exact size. A close frees each old partition of the window as it goes, and then the probes. Eviction works in place.
  The established records are in chunks, and a large IPv6 table gets its final capacity at once. The IPv6 window takes what the IPv4 one leaves of one part, and at least a quarter.
- **Cost:** Beside a full IPv4 window, the IPv6 one holds 1.7M probes instead of 6.7M. A report is incomplete while it lacks one. Saving reads the window twice.
- **Still open:** The tables alone exceed the limit. The stated capacities take 341 MiB of rows and 160 of window, this load's established records 260, and the hosts of used space and their
  [isolated SYNs](slow-https-scanner.md) about 350. Dropping established records would list clients, dropping SYNs would miss scanners without a mark, and a limit on the total would let a prober
  measure the tables whose own limits are secret. Floods of a million destination prefixes add up to 256 MiB a family, which was not measured.
- **Test:** `sodalis-detect/tests/memory.rs`, where `mixed_floods_stay_within_the_limit` is expected to fail. `reproductions/detection/mixed-floods-exceed-memory-limit.py` shows the resident memory.
