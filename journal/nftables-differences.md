# Updating nftables with differences

## Problem

The output refilled the table in one transaction whenever a rule changed. That had three faults:

- 600,000 entries reached the kernel 27 s after the close, and `nft` needed a gigabyte.
- In a user namespace, `nft` cannot enlarge its netlink buffer, so no list of 4,000 entries loaded.
- After `nft flush ruleset`, nothing was enforced until the list changed, and the output counted as healthy.

The gateway has only the operator's `path` and `command`. The command may be `sudo`, `nsenter` or `ssh`, so the gateway can
neither open a netlink socket nor read the ruleset.

## Sets

Measured with nft 1.0.6 on Linux 7.3, one run each on a shared machine:

| Set | Load | Add 1% | Renew 25,000 timeouts |
| --- | --- | --- | --- |
| `flags interval, timeout`, 300,000 elements | 5.5 s and 431 MiB | 9.7 s and 389 MiB | Not tried |
| `flags timeout`, 1,000,000 elements in batches of 25,000 | 5.8 s | 0.04 s | 0.28 s |

The obvious plan, differences on the existing interval sets, is slower than refilling them, because `nft` reads the whole set
back. So a long list uses one hash set for each prefix length, and a rule masks the address.

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| How is a lost state noticed? | Each script deletes a token that the previous one added, and one element of each set. It also rewrites the rules. | Running `nft list`, which the command may not permit. |
| How does a restart avoid a gap? | It fills the unused one of two generations of sets, and then switches the rules. The kernel refuses to delete a set in use, which shows which one that is. | Flushing and refilling, which unblocks a million hosts for up to 6 s. |
| When is a timeout extended? | From 180 s before its end, and for at most 4% of a set in one update until 40 s remain. | At each release, which is up to three operations for every listed host in every epoch. |
| When does the file hold differences? | Above 50,000 entries, or after "Message too long". | Always. A command that copies the file would silently load a part of the list. |

A complete script needs no token, because loading it again is harmless. It is repeated every 12 s.

## Cost

A long list's update is no longer one transaction. If the gateway stops, an element can expire up to 10 minutes before its entry.

## Thirty minutes with a million bots

Both runs used the long command of `docs/reference/botnet-benchmark.md`, without a memory limit or a bouncer.

| | On CPUs shared with builds and tests | On 8 CPUs of its own (9ad87644) |
| --- | --- | --- |
| Epochs that were lost, of 180 | 6 | 0 |
| Close to nftables, median and maximum | 4.1 s, 24 s | 2.6 s, 3.7 s |

## In an enforced 2 GiB, beside the real bouncer

This run used `22500c49` on 8 CPUs. For its minutes 8 to 15, a second benchmark ran at idle priority on the six CPUs of the other processes, and the time to nftables rose to up to 3.7 s.
The median was 2.4 s, but **6 epochs missed the target of 4 s**, with up to 16.8 s. Each reload delayed two epochs. BIRD had its routes within 3 s in every epoch.

The bottleneck is the full reload after a refused difference, of which there were 3. The roofline is an ordinary epoch's time, because no state had been lost. Two refusals were
"No such file or directory" for an element, and one was "No buffer space available". All three came 1.0 to 1.4 s after a close, when the entries that expire at that close are removed.

A guess, not traced: the kernel's own timeout of those elements ends at about that time, and its garbage collector takes one between the script's `add` and `delete`. Many such errors would overflow
the netlink buffer. The earlier run had no epoch that late, so the cgroup or the bouncer may contribute. Not tried: to leave expired elements to the kernel for a few seconds before removing them, or to repeat a refused script once.
