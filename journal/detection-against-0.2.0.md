# Detection of 0.3.0 against 0.2.0

Both ran on seeds from 880,000, which no fix had used. The probers' seeds were offset in `measure_errors`.

| Example | 0.2.0 | 0.3.0 |
| --- | --- | --- |
| `recall 880000 20`, [brute force](bugs/sampled-ssh-sessions.md) at 1 in 1,000 | 751 of 769 | 742 |
| UDP floods on random ports, at 1 in 1,000 | 403 of 420 | 420 |
| Every other class of attackers | | Equal, or one more |
| Innocent sources | 0 of 17,600 | 0 |
| `probing 80000 30 100 300`, four signals | 21,513 to 24,311 | Within 4 packets a second |
| `limit_probing 100`, 13 probers | | Within 1% |
| `close_time typical 3000000 4`, ns a record and ms of the close | 18 to 21, and 5 to 13 | 18 to 20, and 6 to 7 |
| The same for `outbreak` | 37 to 41, and 4 to 8 | 36 to 42, and 33 to 34 |

The times are CPU time on shared cores. With these seeds, both versions let the limit on rows show the SYN records with an error of 8,100, against 291,000 by guessing.

A rise of 50 light servers was once listed with the [rotation](detector-limits.md) forced on. With enough real ACKs to start it, at `memory_limit_mib = 4`, 18 runs of `sodalis evaluate` listed none.

Sampled brute force had 741 of 782 with `recall 990000 20`, and 365 of 383 with `recall 7000 10`. So sets of seeds differ by 1.7 points, and the versions by 1.2 on the same seeds.
