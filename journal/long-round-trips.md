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

## Not built

| Option | Rounds saved | Why not |
| --- | ---: | --- |
| Announce the manifest when it is locked, beside the commit | 1 | A view change would need a new attempt. |
| Read the presence bits of all 256 children one level earlier | 1 | By calculation 40 ms of look-ups, which is a loss at short round trips |
| Open a level under a key that the reports yield | 6 | Nothing may be opened before its proofs are accepted. This would be a new protocol, which nobody has reviewed. |
| Levels of 16 bits for IPv6 | 6 | A row would have 8 KB. |
