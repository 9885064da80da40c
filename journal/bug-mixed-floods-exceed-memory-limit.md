# Several spoofed floods at once exceed the memory limit

- **Found by:** An independent model that checked the detector's new tables.
- **Symptom:** The peak resident memory of the detector alone, at the default of 1,024 MiB:

| Records with random sources | MiB |
| --- | ---: |
| 5M a second of one kind and family: SYNs, bare ACKs, data or probes | 220 to 535 |
| Bare ACKs of both families, 2.5M a second each | 902 |
| IPv4: 10 minutes of 200,000 SYNs to port 443 and 100,000 probes a second, then also 4.7M bare ACKs | 1,395 |
| Both families: 10 minutes of 100,000 SYNs and 100,000 probes a second each | 1,431 |
| About the same, then also 4.5M bare ACKs | 1,972 |

- **Cause:** Each table of each family has its own part of the limit, and the parts add up to more than the whole. The established records and the
  [isolated SYNs](bug-slow-https-scanner.md) add to that. With a limit of 64 MiB, `sodalis evaluate` grew by 130 MiB in 0.2.0, 143 before those two, and 168 with them.
- **Still open:** No fix was tried. Smaller parts would lower the stated capacities, and a shared budget would let one table's load be measured through another's limit.
- **Test:** `reproductions/detection/mixed-floods-exceed-memory-limit.py`.
