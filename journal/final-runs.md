# The runs behind the figures of 0.2.0

[Performance](../docs/performance.md) has the figures and the method. [Earlier runs](cluster-runs.md) were of older commits.

| Run | Code | Seed | Machines |
| --- | --- | --- | --- |
| Typical traffic; alternating with 0.1.0, the baseline and the prototype | `c0fc67f` | 701; 711 to 713 | First set |
| Outbreak, run 1 | `c0fc67f` | 721 | Second set |
| Leader faults; silent member; five members cut off; two groups cut off | `c0fc67f` | 722 to 725 | Second set |
| A member at 15 Mbit/s, then unreachable; slow links; slow CPU | `c0fc67f` | 726 to 728 | Second set |
| Outbreak, run 2 | `712cb0a` | 741 | Second set |
| 100 to 1,000 members | `712cb0a` | 731 to 738 | Third set; the run with 32 nodes used all three |

`712cb0a` differs from `c0fc67f` in the detector's [noise floors](close-time.md) and [warm-up](warm-up-close.md), and in a heap reserve that is up
to 72 MiB larger. In the alternating runs a gateway peaked at 290 to 340 MB without that, against 185 to 191 for 0.1.0. No timed run of these commits was discarded.

- **Clocks** of new machines differed by up to 60 ms, and drifted further. That had added up to 90 ms to earlier runs' p99, because each gateway
  times on its own clock. These runs aligned them every 20 s, for all versions alike. Part of the gain over earlier runs is therefore the method's.
- **The outbreak's two runs** differ by 1.7 s at p99 on the same machines. Run 1 was slowest in its last six epochs, while 45 further machines
  were being started. That is a guess at the cause; the run had no trace.
- **The prototype's** range is that of its epochs without a second copy. Those with one took 0.92 to 1.55 s.
- **The slow nodes** were not voters. During the run with 100 Mbit/s, a healthy leader of another group was demoted once for its link rate, at no visible cost.
- **Cut-offs** dropped TCP packets in both directions. The silent members were two, in alternate epochs, so that the groups always waited.

## Before the last changes

| Case, p50 / p99 in ms | `3adfed6` | With the faster sketch and the compressed result | With `40bc448` |
| --- | --- | --- | --- |
| Outbreak, 6 or 7 epochs | 4,269 / 5,417, with 14 of 280 sketches late | 2,444 / 2,650, with none late | |
| 400 members at 800M records/s, 5 epochs | | | 2,093 / 2,304 |
| 1,000 members, 4 epochs | | | 3,868 / 4,367 |

One late sketch moves the manifest from 0.33 to 1.27 s, so the faster sketch gained 0.9 s by itself.

## Simulated seeds

None of the 10,000 `mixed` seeds from 9000000 on failed on `c0fc67f`, and none of those from 9100000 on `712cb0a`. [The earlier failures](seed-failures.md) have their causes.
