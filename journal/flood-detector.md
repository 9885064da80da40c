# The flood detector of 0.4.0

## The problem

The rules of 0.3.0 were tuned on synthetic traffic, and public captures showed them to be wrong in both directions. They voted for
the sources of 27.7% of the packets of real floods, and for 0.5% of the reflectors of a router-recorded NTP attack, whose median rate is
17 packets a second. They listed the senders of modelled reconnection storms and flash crowds. Five modules guessed when an exporter
flushes, because a record's time did not reach the detector.

The captures are from the GitHub repositories StopDDoS/packet-captures and NLADC/dissector, whose authors recorded and labelled them. The
short ones were looped and scaled to 500,000 packets a second, which overstates each source's rate. CTU-13 scenario 6, by the Stratosphere
Laboratory, served as ordinary traffic. None of them is in this repository.

## Decisions

**Buckets by the records' own times.** A record adds its packets to the epochs in which they flowed, and only the buckets that changed are
tested. Baselines learn from a bucket once it is 160 s old. That replaced all inference of flushes.

The first version missed a 10 s flood of a prefix whose ordinary flows were exported once a minute: the flood's bucket lacked the ordinary
traffic, so it stayed below the baseline. A destination is now also examined if more than usual *arrives* for a bucket of some age. One usual
value for all ages was not enough at 1 in 1,000.

**Two samples for a reflector, ten for a direct source.** A false rate limit is cheap, and a false block is not. The noise floor allows a host a
vote with probability q = 3e-7. With all 3.7e9 addresses spoofed at 400 members, the expected false releases in a window are at most
3.7e9 × C(400, 3) × q³ = 0.001. The floor costs recall where real reflectors are dense: sources with two samples sent 93% of the sampled SYN-ACK
capture, and 78% get a vote.

**Shapes instead of one threshold.** Each shape has one row of requirements. The alternative, a lower threshold for everything, lists any video bridge.

**Crowds.** Sampling hides the data packets of light legitimate senders. Innocent senders at the same target therefore raise the samples that
the others need. A per-sender likelihood from the observed mix was considered, but a few large CDNs dominate that estimate.

**Server data counts as one bit.** A ratio of SYN-ACKs to data lets a prober measure a server's traffic, which is why an earlier fix was
withdrawn. The bit still shows that the member talks to that server.

**Addresses have baselines of their own.** To find the target within a spoofed prefix, a Boyer-Moore majority vote needed only two words. But
it failed with three targets, and its lead falls with the prefix's ordinary traffic, which a prober could have measured.

## What the modelled surges found

| Surge | First version | Cause and fix |
| --- | --- | --- |
| Game servers to a NAT pool | 300 of 300 listed | A shared unknown port counted for the whole /24. It now counts for one address. |
| Fragmenting VPN clients | Up to 2,000 of 2,000 | Fragments took only the source port of their first fragment, and light clients showed only fragments. |
| VXLAN | 4 of 4 | Its source ports are random by design. |
| An overloaded shop | Up to 3 of 200 | 20 SYNs without a data sample are likely among retries. A crowd now needs 40, and no other segment. |

The author of the rules wrote these models. A second suite, `tests/surges`, was written independently, and found more:

- Resolvers, NTP clients and CDN proxies that had been there for minutes were listed when they retried. Established senders are now spared.
- The short second fragments of VPN clients were exported before their first fragments, and looked reflected.
- An unsampled flood with random source ports shared every port among its bots, and was missed.
- New GRE tunnels, video feeds and voice trunks with odd ports got votes. We took their records for those of floods, which
  [was wrong](flood-signs.md).

## Results

| | 0.3.0 | Now |
| --- | ---: | ---: |
| Flood packets whose source gets a vote, mean of 12 inputs | 27.7% | 94.0% |
| Bytes of the recorded attack whose source is released, with exports 20 s apart | 0% | 77.3% |
| Innocent sources with a vote in the recorded traffic | 0 | 0 |

## Privacy

`probing 80000 30 300 100` gives errors of 21,200 to 23,100 packets a second for its four signals, against 22,600 by guessing.

`vote_lifetime 1 0 50 40 scan_window_seconds=60 scan_min_probes=2` models reflectors. Holding their votes raises the share that one absence of
10 s exposes from 0% to 6.9%, that of 10 minutes from 7.4% to 8.7%, and that of 40 short absences from 13.4% to 21.5%. Holding every vote for 90 s, which
bounds the longer hold of new votes, gives 12.2%, 9.7% and 24.4%.

## Speed

| Change | Spoofed flood, ns for each record | Close of typical traffic |
| --- | ---: | ---: |
| First version | 182 | 130 to 290 ms |
| Totals updated once for each run of like records, a shrink without branches or sorting, and no regional totals of small DNS answers | 78 to 94 | 10 ms |

These three changes were measured only together, with the example `close_time`. The last one explains the close: sampling noise made half of all
regions surge.

## Probers against 0.3.0

The goal was that no simulated prober learns more than from release 0.3.0. These probers ran `sodalis evaluate` of both releases on the same records, at 1 in
1,000. Half of 200 named hosts had the stated sampled records, and the figures are the right guesses in percent.

| The prober forges | Records of the named host | 0.3.0 | 0.4.0 |
| --- | --- | --- | --- |
| 2 SYNs to used space, and 14 more 150 s later | 1, 4, 16, 64 of a TCP server in 150 s | 53, 60, 84, 100 | 55, 62, 81, 99 |
| SYN-ACKs within a flood | The same | 50, 50, 50, 50 | 54, 62, 80, 99 |
| 2 or 10 NTP answers within a flood, whichever is better | 4, 16, 64, 256 small answers in 600 s | 50, 50, 50, 50 | 55, 73, 100, 100 |

We had taken the second row for a new leak. The first row shows that 0.3.0 had it too, undocumented, at a lower price and without an alert: a host with an
established record is a client, whose SYNs do not count. So the best prober learns no more about TCP servers than before.

**The third row is new, and remains.** So does one sampled outbound request, which 0.3.0 ignored. Reflectors get a vote on 2 samples, and a member's own time and
name servers leave as many. The rule must tell them apart by their history, and whoever forges a host's answers sees that decision. We found no way out:

- Ignoring the history when few senders of a surge have one does not help. The prober makes a flood of six senders, of which the named host is one.
- Sparing a secret sixteenth of all senders lowers 100% to 97%. It costs 18% of the releases at three members, and makes every flood look like a crowd.
- 10 samples for a reflector, as in 0.3.0, release 0.5% of the reflectors of the recorded attack.
- Ignoring the history of a sender with under 10 samples closes the first leak. It also gave votes to 82 of 100 ordinary servers whose answers rose slowly, and to the steady neighbours of an attacker.
- Ignoring outbound requests closes the second. Of 148 modelled surges at 1 in 1,000 with outbound records, 4 then released innocent sources, where none does now: 7, 75, 378 and 551 /24s.

The reason is general. A member's own server leaves the same records as a prober that forges it, and so does a light reflector. Only the earlier records differ, and a right answer must depend on them. So P7 and
the promise to list no innocent source conflict here. We kept the second, because a wrong listing harms a third party in every such surge, while the leak takes a flood that raises an alert, and shows one bit
about a host that the prober must name. `contact_probers.rs` has both leaks as expected failures.

The same holds for the two rules without noise that the [review](review-of-0.4.0.md) measured. A factor on the doubts that innocent senders cast can be calibrated with forged innocents. A secret number of
added ones would hide their count, but each would also spare 32 real reflectors. Neither was built.

## Baselines of light senders

A review found that two decisions compared a prefix's *total* with the threshold, less the senders that explain it: whether a surge is a flood, and whether that is spoofed. Light senders explain nothing, so their
ordinary traffic remained in both. One heavy host of the prober made the surge, and the spoofed packets that it had to add were the threshold less the ordinary rate. Its error for 0 to 80,000 SYNs a
second was 4,600 for one decision and 4,900 for the other. It is now 23,500 and 23,700, against 23,600 by guessing.

Each decision now subtracts the baseline of its own light senders. These are two further keys of a busy prefix, so they share the warm-up, the limits on a rise and the saved state of all baselines.

| Option | Why not |
| --- | --- |
| Subtract the whole baseline | The heavy senders are then subtracted twice. That misses floods of busy servers, and shows their rate instead. |
| Subtract only what each sender has above its usual rate | A usual rate is that of the sender's busy epochs, so a daily rise would be a flood. |
| Call a sender light by its samples in the flood window | Only surges keep rows, so ordinary clients that recur would be light while the baseline is learned, and heavy in the surge. |
| **Call it light by its samples of one epoch to one prefix** | Chosen. Those are the same with and without a surge. |

The price is that every epoch of a surge is judged as its first one was. Senders that never have 2 samples in an epoch keep an alert going, or keep it marked as spoofed, although they recur. No vote
needs that mark. Ordinary traffic of heavy senders that are neither known nor carry data still counts towards the first decision. So does all light traffic of a prefix with under 1,000 packets a second. The held-out surges have 137 failures in 2,655 cases, as before.

## Two defects at millions of records a second

A benchmark with 3M records a second at each of five members showed both.

- **One reflector of thousands was missing.** The likely cause is that the hashes of servers and of requested hosts shared 32 bits, so a collision with any server excused a suspect as requested. That run could not be repeated, but a test with a
  million servers lost reflectors in this way. One bit now keeps the two kinds apart. Collisions within a kind remain; exact addresses would change the collector's format.
- **A report was marked incomplete.** At 1 in 2,000, the ordinary SYNs made every /24 of a /12 busy, so each of its million addresses got a total, and kept it for 160 s. An address with under 1% of the threshold is now forgotten after each epoch.

## Size

The goal was fewer lines than release 0.3.0, counted by `find crates/sodalis-detect/src -name '*.rs' | xargs cat | wc -l`. **It is missed: 13,735 against 12,617.** The redesign had reached 12,548. The slow scans,
which are 618 lines by themselves, the saving of a window as a difference, and the fixes above came after it.

A reading of the crate for repeated logic and dead code found only repetitions of a few lines. The three noise floors look alike, but estimate different things from different rows: probes of a block, samples
of a flood, and a window of one /24. Removing 1,100 lines would therefore mean removing behaviour. The candidates are the preparation of the scan rule ahead of the close, which
[shortens it](close-time.md), and the joining of split login connections, which prevents false listings. Both stay.
