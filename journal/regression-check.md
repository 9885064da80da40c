# The reproductions and the extended tests on 0.4.0

**Problem.** The maintainers keep 152 scripts outside the repository, each of which once showed a bug on real processes. They had never run
whole on 0.4.0, and neither had the extended tests. Several tests had also changed after they failed, without an independent check.
A model that wrote none of them ran or read them.

## The scripts

Release builds ran on four CPUs, with up to seven scripts at a time. Each script ran on at least one of two commits, without its control run.
A cell counts the scripts that passed in their last run, including the adapted ones below. There was no time for the empty cells.

| Group | Scripts | `ec810099` | `22500c49` | The others |
| --- | ---: | ---: | ---: | --- |
| `attacks` | 16 | | 16 | |
| `floods` | 12 | | 12 | |
| `scans` | 15 | | 15 | |
| `flows` | 21 | 21 | 21 | |
| `blocklist` | 15 | 15 | 15 | |
| `stored-data` | 13 | 13 | 13 | |
| `clocks` | 2 | 2 | 2 | |
| `votes` | 10 | 10 | 10 | |
| `consumers` | 11 | 11 | | |
| `availability` | 10 | 10 | | |
| `versions` | 12 | 11 | | `handover-deadlock-after-outage` cannot be set up. |
| `guards` | 9 | 9 | | |
| `limits` | 3 | 1 | | `known-k7-innocents-listed` and `k13-ledger-stall` show their documented limits. |
| `outdated` | 3 | 0 | | They cannot be set up, as with 0.3.0. |

A script asks for four CPUs of its own. Eight failed beside others, and were run again. Overload is the likely cause, but only the first was traced.

| Script | Beside other scripts | Second run |
| --- | --- | --- |
| `paused-nodes-move-votes` | It reported 56 missing scanners. It had waited for a failed epoch, which delays its next records past their epoch. | Passed beside one other |
| `k12-lost-shares` | One of six epochs timed out. | Passed beside one other |
| `full_disk_at_new_version` | 57 of 219 epochs of 1 s were not published, in the minutes in which `k12-lost-shares` failed too. | Passed beside two others |
| `slow-link-livelock`, `changed-scan-rule-loses-window`, `expired-certificate-keeps-access` | The set-up got no complete epoch. | Passed beside two others |
| `refill_skips_retained_results` | No result within 90 s of a start with 5,000 epochs to fail | Passed with a longer wait, after 121 s, and unchanged on `22500c49` |
| `known-k4-preparation-drops-records`, on `22500c49` | The epoch was withheld. | Passed alone |

### Adapted scripts

A version now starts 160 s after the ledger records it, and `consortium assemble` only founds a consortium. So the harnesses submit each
version to a running group and wait. The verdicts compare each script's trigger and demand with the original's.

| Script | Change | As strict? |
| --- | --- | --- |
| The 14 that found a consortium by hand or install a version, and have no row below | `group init` founds the groups, and `submit` and `export` replace `assemble` | Yes. A version that was pending for 48 hours is pending for at least 150 s, and each check ends before that. |
| `full_disk_at_new_version` | The same | It was not, because nothing refilled the disk during the wait. Now a thread does so throughout. |
| `restored-consortium-signs-second-results`, `restored-groups-fork-ledger` | The operators sign a checkpoint after the restore | Yes for second results and forks. A restore without an operator is no longer promised. |
| `reflector-blocked-by-min-members` | It waits until the held flood vote has ended, before it sends the scan | Yes |
| `full-disk-drops-events` | It sends scanners until the event log reports a write error | Yes. The one batch of the original failed no write in time. |
| `k16-acknowledged-but-excluded` | Receipts now follow the manifest, so none exists before the seal. One variant erases the disks before the seal, and one at the first receipt. | Yes. The epoch failed in both, and no submission was excluded. |
| `refused-version-on-empty-node` | No version is refused as late. The empty node returns and leads while a recorded version is pending. | Yes for what remains |
| `bouncer-gap-long-list` | Four times the rows | Yes. Its 30,000 clustered sources overfill its small layout, which lists 24,435 with 0.3.0, and 20,109 to 29,223 with 0.4.0. It needs 24,000. |

Four scripts cannot be set up, because a fix or a redesign prevents their trigger.

| Script | Replacement | As strict? |
| --- | --- | --- |
| `handover-deadlock-after-outage` | The simulation's handover by a checkpoint, during which a remaining group is down until the version has started | Yes |
| `k14-abandon-forks-history` | `rival_proposals_and_empty_disks_fail_no_epoch` | Yes for rival proposals that are both fully signed. `--abandon` is gone. |
| `node-without-rotated-key-fails-epochs` | `node_without_the_rotated_key_is_unhealthy_and_fails_no_epoch` | Yes. It removes the key from each node in turn. The script stops because the node is unhealthy, which is the fix. |
| `gateway-accepts-other-parties` | `server_of_a_member_completes_only_its_own_handshakes` | Yes |

### Real exporters

The deleted `check-real-exporters.py` of 0.3.0 ran once on `ec810099`, with its 18 settings of softflowd, pmacct and fprobe, including sampling.
No innocent class got a vote. Two of its floods got none with any exporter, although 0.3.0's rules list them: four senders of ACKs in one flow
each, and four senders of small UDP packets in 20 lasting flows each. The [manual](../docs/concepts/detection.md#not-detected) spares these shapes,
as downloads and streams. With random source ports both were listed. What remained were the three differences that the script attributes to the exporters.

## Changed tests

| Change | Was the test wrong? | Is the replacement as strict? |
| --- | --- | --- |
| Two privacy tests repeat an epoch whose evaluation has an early step | Yes. That step follows timing. | Yes for every epoch that they keep, and they keep as many. Nothing checks the bytes of an early step. |
| Two privacy tests wait for the share files | Yes. A certificate does not wait for the disks. | Yes |
| The lengths of upload requests are compared with a baseline | Yes. Timers change which shards share a call. | Yes, with the simulation's test of the grouping |
| `leader_logs_each_failed_epoch…` has epochs of 10 s | Yes. It needed a result within 2 s. | Yes |
| The test of resident memory lost its assertion that the growth stops | No | It keeps the original script's demand, as an expected failure. The [soak test](three-group-check.md) covers the growth. |
| The traffic bound counts a compact root's products | Yes. It lacked a message of the protocol. | Yes. The term is computed from the layout, and is zero for the default one. |
| A collector's stop may also report `QueueFull` | Yes. That cause is true, and depends on a secret. | Yes, with the new test of the exact cause after a burst |
| The planted `unsynced-log` is expected under another rule | Yes. The loss now includes the founding. | It is still caught, but no longer shows the loss of one entry. |
| The limit at round trips of 150 ms rose from 3.0 to 3.1 s | No | It was not. The limit of 3.0 s is back, as an expected failure. |
| The slow uploads lost the case of 70 Mbit/s | No | It was not. The case is back, as an expected failure. |
| The stalling group has one epoch instead of four, and 200 members instead of 400 | No | It was not. Four epochs take 11.3, 11.7, 14.1 and 16.3 s, and a healthy node is demoted in the third. That is now an expected failure. 400 members were not tried. |
| The guide's test kills the voter that it replaces | No | It was not. The extended form replaces a running voter again. |
| CI's form of the guide's test adds no fourth group | No. It would wait for minutes. | Only the extended form is. |
| The compact root's test has other member counts | Its cases select the methods, which changed. | It names the same three methods. The old counts were not rerun. |
| Three seeds that exceeded the bound on calls draw other faults | | No test was found that fails without the budgets for polls and forwarders. Only the traffic bound of the sweeps guards them. |

## A duplicate of a node

Since the scripts' deletion, nothing had started a second copy of a real node. A new test does, and it found a defect. The group takes the address
of the process that started last, which lets a replacement voter have a new address. The original never announces its own again, so it counts as down
after the duplicate has ended. Two such events cost a group its majority. The code for this was already in 0.3.0, which was not tried.

It is not fixed, and `original_node_rejoins_its_group_after_its_duplicate_has_ended` is expected to fail. If each original is restarted, six duplicates, with
and without data, fail no epoch and change no result.

## Extended tests

They still have not run together. These ran between `ec810099` and `22500c49`, mostly on development builds and beside other work, which lengthens the times.

| Test | Outcome | Seconds |
| --- | --- | ---: |
| The guide with all changes of operators | Passed with the release build of `22500c49`. Two earlier runs failed beside four or more other clusters on the same CPUs: epochs were shed as `overload`, and a command found no majority. | 763 |
| The runbook for a lost group of three | Passed | 330 |
| Interrupted backups; damaged databases; pmacct | Passed | 166; 116; 36 |
| The two tests of duplicates | Passed; failed as expected | 125; 66 |
| Simulation: a faulty group with 40 members; 400 healthy members; the sweep of the gateway's store | Passed | 351; 129; 153 |
| Simulation: both round trips; the limit of 3 s | Passed; failed as expected | 43; 31 |
| Simulation: the stalling group | Its four epochs failed as described above, twice. It was then split into the earlier test and an expected failure, which have not run in that form. | 1,052 |

This check did not run the 500 epochs of member faults, the test of resident memory, the OpenAPI test, or the extended tests of the detector, the generator,
the circuits and the protocol. Nor did it repeat the deleted scripts that upgrade real processes of 0.1.0 and 0.2.0, or run the operators' procedures beside faults.
