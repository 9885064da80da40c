# The noise floor and the memory limit

## Problem

50M spoofed records an epoch put a mean of 3.4 records in every /24, and 204 in its 600 s window. Real
sources with 50 probes must still be reported, the same detector must report an outbreak of 1M /24s
whole, and a row for every record would take 1 GB an epoch.

## Options set aside on paper

| Option | Why not |
| --- | --- |
| One floor from the total rate | A flood confined to a /8 has 763 records a /24. A global floor is too low inside it and too high outside. |
| Floors on the window only | The window's noise has a standard deviation of 14, which hides 50 probes, and lasts for 10 minutes after the flood. |
| A dense counter for every /24 | No IPv6, and no hosts. |
| Keep the heaviest sources | In a confined flood the spoofed prefixes are the heaviest. |
| Hash tables in the collectors | Only the member's total says whether a destination is flooded, and random sources do not aggregate. The collector sends 24 bytes for each suspicious record instead: 120 MB/s in a flood of 5M records a second. |

## Choice

Rows are kept sorted by source, so a prefix's neighbours are adjacent in memory, and the noise is a
trimmed mean over the 256 sources of a block. Hosts are tested first and removed, then subnets, then
sources. That order is what separates an outbreak (several probes from one host) from spoofing (one
probe from each of several).

A member's false vote probability of 10^-6 a source gives C(24, 3) x 10^-18 x 14.7M = 3 x 10^-8 false
releases an epoch at 24 members, and 1.6 x 10^-4 at 400. The most false votes of one member in an epoch
of a uniform IPv4 flood were 6.

## What went wrong

1. **Every SYN probe was stored twice**, for the scan rule and as a flood candidate. An outbreak of 6M
   probes reached the limit and reported 828,923 of 989,569 /24s, and one of 50M reported 640,990.
   Sharing the row, and dropping unflooded candidates and detail before sources, gave 989,569 in both.
2. **Spoofed prefixes that passed one interval's floor passed every later one**, because they kept
   growing. In a flood confined to an IPv6 /32 they filled the table, and the last resort, dropping the
   lightest, removed real sources: 20 of 80 missed on used space and 40 of 80 on unused. A second step
   now tests them against the accumulated noise.
3. **Single IPv6 records were carried into the window.** A flood over 2000::/3 is too sparse for any
   floor, and closing took 507 to 1,175 ms. Dropping single-record sources past the limit, together
   with moving the window's eviction out of the close, gave 79 to 156 ms.
4. **The merge of sorted rows was expected to be the bottleneck.** Replacing its branchless loop by
   one that moves runs changed nothing measurable: 206 to 217 ns a record before, and 200 to 214 after.
5. **The survivors of a flood on unused space passed through the window and both rules.** Filtering
   them once at the close, against the whole epoch's noise, took the close from 387, 480 and 459 ms to
   242, 276 and 271 ms, in three pairs of simultaneous runs.

All timings are from a machine at a load average of 35 to 220 on 32 vCPUs, where the same binary varied
by a factor of 2 to 3. Items 3 and 4 were not timed alternately.

[close-time.md](close-time.md) continues with the time of the close.

## Details of the rule

- Each level has its own floor, so a single host stands out inside a range in which its /24 does not.
- The scan rule's floors apply from 4,096 noise probes, and so do a flood's without baselines. A
  smaller cluster of light sources is taken to be real.
- An epoch's noise does not count in the scan window, unless its host recurs more often than noise
  would. A scanner that was reported before a flood stays reported during it.
- Noise that is too slow for an epoch's floor raises the window's floor.
- In a flood with baselines, or with 65,536 sources below the threshold, an IPv6 prefix shorter than /48 gets a vote only if it
  contains a reported /48.

The rows of each address family take up to a sixth of `memory_limit_mib`, and are halved at that limit. Spoofed noise is dropped
from 2M records on. Above the secret limit on flood records, a new peer's usual rate takes up to 130 s to learn.
