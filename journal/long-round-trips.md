# Long round trips

**Problem.** Operators in different jurisdictions are less likely to collude, but at round trips of 150 ms, 40 members of release 0.3.0
had their result after 4.2 s. The target is 3 s.

## The rounds

A round is one message between two parties, so it takes 75 ms. With four groups, the longest chain has 31:

| Stage | Rounds |
| --- | ---: |
| Upload, acceptance and certificate | 3 |
| Seal and commit | 2 |
| The IPv6 root: announcement, reports and opening | 3 |
| Its levels /32, /40 and /48, with 3 each | 9 |
| The sources' presence bits | 1 |
| The levels /56 and /64, and the hosts' roles, beside the attributes | 9 |
| Vote, commit, approvals and delivery | 4 |

With the upload offset of 0.15 s, the roofline is 2.48 s before any byte is sent.

## Changes

- The [multilinear threshold test](multilinear-threshold.md) needs fewer layers of products from `min_reporters = 4` on.
- A party may have 16 batches or 16 MB of word gates in flight, instead of 4 batches. At 400 members, that shortened the IPv4 chain after the manifest from 40 rounds to 31,
  and from 94 to 46 with the compact root. It leaves the IPv6 chain of 40 members as it was.

## Measured

    cargo test --release -p sodalis-simulation --test fault_latency -- --ignored --nocapture result_of_40

The simulation has 40 members with the default layout, four groups and links of 2 Gbit/s. It ran four epochs for one seed.

| Round trip | Close to result | Target |
| --- | --- | --- |
| 20 ms | 0.99 s | 1.2 s |
| 150 ms | 2.92 to 3.05 s | 3 s, **missed** in two of the epochs |

At 150 ms, the manifest takes 0.87 to 1.03 s, the 22 rounds of IPv6 1.7 s, and the rest 0.33 s. The 4.2 s of release 0.3.0 came from real processes, so the two figures do not show
a gain of these changes. The simulation was not run without them, and real processes were not measured again.

## Not built

| Option | Rounds saved | Why not |
| --- | ---: | --- |
| Announce the manifest when it is locked, beside the commit | 1 | A view change would need a new attempt. |
| Read the presence bits of all 256 children one level earlier | 1 | By calculation 40 ms of look-ups, which is a loss at short round trips |
| Open a level under a key that the reports yield | 6 | Nothing may be opened before its proofs are accepted. This would be a new protocol, which nobody has reviewed. |
| Levels of 16 bits for IPv6 | 6 | A row would have 8 KB. |
