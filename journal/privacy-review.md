# Privacy review

**This is a language model's review, not a cryptographer's.** The reviewer wrote none of the
reviewed code or documents. It then wrote the fixes below, except that of finding 8. A
[second review](#second-review) covers those fixes and later changes, and the
[third](#third-review) covers more. The [fourth](#fourth-review) has the latest verdict.

## Question and verdict

Can one malicious group, which may also be a member, or a malicious member, or an outsider, learn
more than the published result, alter a result, choose the contributors, or cause two outcomes or
two evaluated member sets for an epoch?

**One path to a leak is open: finding 10, the upload time.** It discloses a member's load, not its
votes. The other ten findings are fixed, but 2 and 8 still rest on what administrators check. I found
no way to open a cell below the threshold, to alter a result, or to evaluate two member sets.

## Scope and method

I read commit `1c15bb5`, the later changes to the gateway's uploads and the leader's clock, and the
fix of finding 8 (`dccd53c`). The scope was:

- `sodalis-mpc`: keys, session, proof, descent and threshold circuits.
- `sodalis-sketch`: layout, builder, tables and sharing.
- `sodalis-protocol`, `sodalis-ledger`, `sodalis-aggregator` and `sodalis-net`.
- The gateway without its blocklist and dashboard, the intake, the collector's process, and the
  `keys`, `consortium` and `sample` commands.

I did not read the vector kernels, the field arithmetic, the circuit scheduler, the result's
encoding, flow decoding, detection, or Raft and its recovery. I take Raft's write-once log as given.
The findings come from reading; no attack was run against a cluster, and no side channel was measured.

## Findings

| | Who | Effect | State |
| --- | --- | --- | --- |
| 1 | The proposing operator | Reads a member's unused space, and injects its votes | Fixed |
| 2 | The group that signs last | Excludes chosen members | Fixed; a manual variant rests on the procedure |
| 3 | A member or group | Locks out another party | Fixed |
| 4 | A group | Stalls a chosen gateway | Fixed |
| 5 | An outsider | Reads a collector's record rates | Fixed |
| 6 | Any party | Gets an unparsable authority signed | Fixed with 3 |
| 7 | A group that is a member | Forges a proof for a circuit of depth 1 | Fixed; no such circuit was in use |
| 8 | A group | Scans a member's internal network | Fixed, if the signers refuse wide networks |
| 9 | A group, during a handover | Obtains two valid entries | Fixed |
| 10 | Any group or network observer | Learns that a member is under heavy attack | **Open** |
| 11 | A group | Stalls a chosen gateway | Fixed |

Each fix has a regression test. For 2, 4, 7, 9, the subject rule of 3 and the gateway's part of 1, I
removed the check and saw its test fail.

1. **A foreign authority in a member's name.** The proposer could add its own authority to a member.
   Only groups checked their own keys, the member had no command that reproduces the printed hash,
   and its gateway took the version from the network. As the member's "collector", the proposer
   would receive the secret sample and push counts. Now `consortium install` checks the member's
   keys, and a gateway takes no new keys of its own member from the network.
2. **A version shown to chosen gateways.** The last signer could keep the signed version from the
   other groups and serve it to some gateways. They pinned it, and the honest groups refused their
   submissions from then on. A gateway now needs two groups to serve a version. The same group can
   still hand the file to a member's administrator, so `docs/operating/deployment.md` tells members to install
   it only after two operators have. No code enforces that.
3. **A copied authority.** Duplicates were compared as PEM text. A party that sorts earlier could
   list another's authority with different line breaks, and the owner was then authenticated as the
   copier. Many authorities with the owner's subject would exhaust the verifier's signature budget.
   `propose`, `compare`, `sign` and `assemble` now refuse a shared key or subject.
4. **Response amplification.** A 256 MB status response holds about 50 million roster nodes, which
   were decoded on the task that schedules uploads. Bodies from another party are now limited to 4 MiB.
5. **Collector metrics** had no access control on any `http_listen`. It must now be loopback.
6. **A proposal's authorities** were not parsed before signing.
7. **Fiat-Shamir omitted the inputs.** A prover picks both of its keys, so it could fix its gate
   messages, compute `γ`, and only then choose its sketch so that the errors cancel. Operands after
   the first layer depend on the honest parties' fresh masks, and every circuit on raw inputs has a
   second layer, so this could not be used. The hash chain now starts from the context digest.
8. **Roster addresses.** Gateways and nodes connected to every `host:port` in another group's roster.
   A group could list an address inside a member's network and then itself, and the time until the
   gateway's next poll showed whether that address refused the connection or dropped it. That is
   address usage, which P7 protects. Each group now has signed `networks`, checked after name
   resolution, and a member must approve a change to them. But a group proposes its own networks, and
   a private range passes validation (`0.0.0.0/0` did too, until the total was limited to a /6). The time to resolve a name also still shows
   whether the member's resolver knows it.
9. **Two entries after a handover.** Group c signs a result and is lost. Group b keeps the valid
   entry, and shows c's successor a failure justified by b's own abort vote, which the successor
   countersigned. See [configuration changes](configuration-changes.md#handover). The model check
   does not cover a handover; the new rule has only its example tests.
10. **Upload time.** A sketch that missed the upload offset was sent at its next multiple, and the
    time to close an epoch and build a sketch grows with the number of sources. So the delay showed
    heavy attack traffic, and someone who flooded a member could measure its headroom. The gateway now
    uploads on time and carries late votes into the next epoch; see [upload timing](upload-timing.md).
11. **Lookups and links without a bound.** A roster of names whose DNS server never answers could fill
    the blocking thread pool, on which the outbox write precedes every upload. Each new address also
    left a link that reconnected for 600 s. Both are now bounded for each group.

## Arguments checked

**Gates.** The three `z_i` sum to `x·y`. Each `w_i` is masked with a key that its receiver lacks. A
prover's keys hide only its own messages, so choosing them gains it nothing, and no nonce round is
needed. Keys are fresh for each attempt, derived for each chunk by an index that never repeats in a
session, and masks use one stream for each layer.

**Soundness.** The statement is fixed by what the two honest verifiers hold. The chain covers the
context, the salt, the commitment to the right key, all gate messages and all padded proof
messages. The verifiers compare the commitment and the challenges. Padding gates are zero for both.
I re-derived the weights, the interpolation, the halving step and the final masked product.

**Altered earlier gates.** The component that a cheater lacks is held by both honest parties and is
computed only from their own messages, so they always agree on it. The cheater knows exactly what
they hold of the other two. An honest prover's statement therefore stays true whatever the cheater
sent, and the report that the cheater receives is two uniform elements and one that follows from
them. It receives no report on its own proof.

**Selective failure.** Every verdict is a function of values that the cheater already has, so 32
attempts reveal no more than one. A failed check ends the epoch. An attempt id runs at most once at
each honest party, and all attempts have the same manifest and open the same bits.

**Opening.** A party opens only after it has itself accepted both proofs, so no verdict message is
needed. The missing component and its hash follow from the result. Bits past the last cell are cleared.

**Descent.** Every opened value is in the result or follows from it: the density bits, the root, the
children, the bands, and the attributes after their gaps are filled. Intermediate prefixes are
published. A root that included an invalid member is never opened. Every row is masked by the
member's vote, and for a source by its presence bit, which cannot read as 1 for a voted prefix
without a row. Message sizes follow from opened values.

**Shares.** Seeds and salts are fresh for each shard. A commitment binds the consortium, epoch, member,
shard and component, and the group that lacks the component lacks its salt.

**Authorization.** I checked the access rule of every procedure. A member submits only as itself. A
group cannot name the component that it fetches, and fetches only for a committed manifest. A body is
served only under a valid entry. Logs, metrics and errors of a node hold only public values. A client
checks the server's party before it sends, so a roster cannot redirect shares to another party.

**Epochs.** Every evaluation includes both honest groups, and each commits one manifest. A submission
in both honest seals is in it. A failure and a result would share an honest signer. A gateway's clock
is a median, so one group cannot move it beyond the honest groups' difference, and a gateway never
creates a second submission for an epoch.

## Limits that remain

- A group decides whether a submission counts that only one honest group accepted.
- A group knows each gateway's address and can flood it, through responses with attachments of up
  to 256 MB or outside the protocol. That excludes a chosen member from an epoch, and
  `docs/concepts/privacy.md` measures what an absence reveals.
- A group can learn a result and then fail the epoch. By withholding its signature, it can also keep
  the honest groups from deleting that epoch's shares.
- The timing of a gateway's polls shows its load to every group. I did not measure how much.
- A member's own vote and spoofed probes to a second member make two votes. The result then shows
  whether *any one* other member reported that prefix. `docs/concepts/privacy.md` lists the two techniques
  separately; their combination is not measured.
- The density sample derives from the manifest, so a member that is also a group can try many salts
  to pass the check somewhat above its limit. It still has one vote a cell.
- Two groups together read every sketch.

## Second review

Another language model, which wrote none of the code, read the fixes of findings 1 to 7, 9 and 11, and
the changes from `dccd53c` to `5cb4d2a` in the aggregator's control plane and evaluation, the
transport, the ledger, the protocol, the engine, the sketch builder, and the gateway. It
ran no attack. It did not read the new detector partitions beyond their timing.
Nobody has reviewed its fix of finding 12.

**Finding 10 is narrowed and still open, so P7 does not hold with the defaults.** I found no way to
open a cell below the threshold, to alter a result, or to cause two outcomes.

### Finding 10

The work at the close is not bounded by anything near the offset. It has five parts, and the
benchmark's wall time in `docs/concepts/detection.md` covers only the fourth. The measurements are from two
idle Zen 3 cores:

| Part | Bound or measurement |
| --- | --- |
| Waiting for the collectors | At most 250 ms |
| Waiting for a shrink at the memory limit | Up to 0.4 CPU-seconds in a flood, and 1 in a heavy outbreak |
| Merging the backlog, on one thread | Only the queue's 512 MiB: 22M IPv4 records, or 2 to 4 s at the measured rates |
| Close, sketch and shares | Up to 256 ms |
| The outbox write | The disk |

The common case now fits on those cores: a spoofed flood of 5M records a second over UDP closed in 193
to 246 ms with its backlog, and the sketch adds up to 66 ms. The worst case does not. A close that meets
a 1 CPU-second shrink waits about 500 ms on two cores before it starts. Merging a heavy outbreak
saturates its thread near 6M records a second, and an outsider controls the rate. On a loaded machine, real gateways needed
[up to 866 ms](close-time.md).

The signal is clear. On separate 3-core machines, before the parallel close, 0 of 4,083 sketches were
late with typical traffic, 146 of 253 in an outbreak, and 132 of 246 in a spoofed flood.

To close the path, the close would have to leave the backlog and a pending shrink to the next epoch,
and the offset would have to exceed the rest on stated hardware. The documents named no hardware, and
advised raising the offset after the first late sketch, which is after the leak. They now state the
parts, and that no hardware is known to suffice.

### New findings

12. **A relayed call used the relay's quota (fixed).** The last hop sees the relay's own group as the
    caller, and holds a call for an unknown shard for 5 s. With 16,384 small calls to each node,
    another group could exhaust the quota that Raft and share replication use. The victim then
    accepts nothing until its seal deadline, and the contributors are those whom the attacker's seal
    shares with the third group's. Each node now limits the relayed calls of a sender to a quarter of
    that quota. The test covers the limit, not the attack on a cluster.
13. **A flood chooses the contributors (a limit).** The same follows from any overload of one honest
    group until its seal deadline, and a group's limits of 10 GiB and 500,000 frames a second do not
    prevent one. No acknowledged submission is lost, but the design's "cannot choose the
    contributors" holds only while both honest groups are available. `docs/concepts/privacy.md` now says so.

    Later narrowed, from reading and without an attack run. Rates did not bound a node's work: one
    bulletin can cost 1,536 signature checks, again after each new roster generation, and every follower
    relayed it to the leader under the group's own quota. A request body of 256 MB was decoded in one
    step. Now each other party gets half of the I/O threads' time, its relayed bulletins an eighth of a
    thread, and a body at most 32 MiB. **What remains** is a flood of the network link or of
    unauthenticated handshakes, disk reads for ledger requests, and the leader's time to decode relayed
    bulletins. No limit inside a process stops the first.

    A protocol rule was rejected on paper: abort if the manifest omits more than a tenth of the group's
    own seal. It bounds the choice, but gateways that crash between their three uploads would fail the
    epoch, and so would an overload, in which the uploads that carry only seeds arrive first.

### Arguments checked

**Relays.** A call from another group must name that group as its sender, and has at most one further
hop, a node in the callee's own roster. It reaches only the two evaluation handlers. A courier uses
only nodes of its own and the recipient's group, and the client authenticates each hop's party, so the
third group never carries a message. A repeated message has the same attempt id and sequence number,
and the first counts. No cluster test sends a forged relay: the faulty-group proxy refuses relays.

**Followers' bulletins.** A follower signs only committed, write-once records, and only once it has
caught up. A stale bulletin repeats what the leader could have sent, and never replaces a vote or an
approval with its absence. Followers sign nothing about inherited epochs.

**The first review's fixes.** Each does what it claims. For 9, I went through each faulty party with
stale and current bulletins; a successor's abort vote is never evidence, because it lacks the original
key. For 2, one doubt remains that I did not test: the last signer can release a version just as it
takes effect, and serve it to chosen gateways a second or so before the second honest group does.
That doubt was right, by a later reading: with the close inside that second, only the chosen gateways
submit under the new version, and the others are refused. A deadline at the gateways would only move
that second. A group now aborts every epoch that started before it knew the version, so a published
epoch's version was available to all gateways for a whole epoch.

**Uploads.** The new probes and backoff depend on the nodes' answers, not on the report.

## Third review

A third language model, which wrote none of the code, documents or fixes, read the whole path at
`5a6eb4a` and each later change to it up to **`499e89f`**. That covers the gateway's scheduler, uploads
and intake, the transport, the access rule of every procedure, share storage and fetch, relays, the
epoch planner, the ledger's follower, and the engine's session, circuits and descent. It did not read
the vector kernels, the field arithmetic and sumcheck internals, flow decoding, detection, Raft, or the
configuration and handover code.

**I found no open path to a member's votes, and no way to open a cell below the threshold, alter a
computed result, or evaluate two member sets.** Finding 14 exposed votes and 15 exposed load, and
both are fixed. Finding 10 is closed for the upload time. **One bit about a member's load still reaches the
result: whether its sketch was late (17).** P7 holds only with that exception and the limits below.

| | Severity | Who | Effect | State |
| --- | --- | --- | --- | --- |
| 14 | High | A group | Erases a chosen contributor's votes | Fixed in `2c38fe0` and `85109ef` |
| 15 | Medium | A group | Times a gateway's compute threads | Fixed in `2c38fe0`; from reading only |
| 16 | Low | A group | Cancels a slow group's seal extension | Documented, not fixed |
| 17 | Low | A member that sends probes | Learns that a member is overloaded | Documented; the inference is not measured |

14. **A starved gateway uploaded no votes.** A gateway read unsolicited frames without a limit, at a
    higher priority than its compute threads. A group that sent them after the close made the timer
    select the empty submission, and the member stayed acknowledged and listed. The group could thus
    subtract a chosen member from a result, or leave the votes of only two, because empty submissions
    count towards `min_contributors`. A late gateway now repeats its last report, and all links to one
    group share a budget of 50 ms of CPU time and then a quarter of one thread.
15. **A request waited for the compute threads.** They hashed each downloaded body. A group that
    withholds its signature can give a gateway an entry without its body, answer each request wrongly,
    and read the threads' load from the intervals.
16. **A seal can be replaced.** A group does not extend its seal for members in both other seals. A
    faulty group can copy the third group's seal, let the slow group seal at 3 s instead of 10, and then
    send a seal without chosen members. No acknowledged submission is lost.
17. **A late sketch shows in the result.** A member probes the target and one other member from a new
    prefix in each epoch, and adds its own vote. A release that comes an epoch late shows that the
    target's sketch was late, which depends on its traffic. Any fixed upload time defers some votes under
    enough load, so only spare cores or a longer offset remove this. A group can still spend about
    170 ms of CPU time before the selection, plus the decoding of responses, and so make a sketch late
    that was near the limit. That delays votes and does not erase them.

### Measurements

Release builds ran on loopback, on a shared 32-core machine at a load average near 100. There were five
members, and one gateway had two cores and the default niceness.

For 14, a mock node sent that gateway heartbeat frames on two connections in 7 of 14 epochs of 4 s, with
typical traffic. The other epochs had 2,838 to 3,369 sources, and one late sketch in all four runs. Every
epoch was published with five contributors.

| Commit | Frames sent, until 470 ms after the close | Late sketches | Results with about 1,900 sources |
| --- | --- | --- | --- |
| `5049dc1` | From the close, 47 to 67 MB | 5 of 7 | 4 of 7 |
| `5125eab`, with the repeated report | From the middle of the epoch, 325 to 385 MB | 7 of 7 | 1 of 7 |
| `3807721`, likewise | The same, 311 to 358 MB | 7 of 7 | 0 of 7 |
| `85109ef`, with the budget too | The same, 71 to 87 MB | 0 of 7 | 0 of 7 |

For 10, at `5125eab`, the gateway got a spoofed flood of 5M records a second in alternate periods. Its
upload reached the group that gets only seeds at a median of 503 ms after the close, both in 28 epochs
with the flood (501 to 512 ms) and in 24 without (500 to 509 ms). Four of the 28 sketches were late, and
none of the 24. The run cannot exclude a shift of about a millisecond.

### Arguments checked

**Wide gates.** Each pad has its own stream, selected by the chunk's index in the session and the node's
index in the circuit, and masks one opened value. The component that a cheater lacks comes from a key
that only the honest parties hold. So a padded value is uniform whatever the cheater did to earlier
gates, and may be opened before verification. Both honest parties compare its hash before they use it,
so they get the same value or abort, and the cheater can predict which. The products of pads are
ordinary gates, and are proved.

**Streamed proofs.** Every gate lies in exactly one segment. A segment's challenges depend on the context,
the prover's keys and all its gate messages so far, and nothing that the prover sends later changes the
statement. Chunks, messages and segments draw their indices from one counter, so no mask or proof key
repeats. An evaluation returns only after both reports, which cover all segments.

**Descent.** Services and vectors are evaluated only for sources whose kind is published. The cells that
pad an attribute column are cleared before the opening. Each member's stored-row bits stay secret.

**Uploads.** One submission is selected for an epoch, and each build has fresh seeds and salts. A repeated
report is the member's input to another epoch, as a steady source is. A receipt query names only its
caller. A resumed upload uses the shares under the hash of a header that the caller signed, and checks
them again.

**Shares and overload.** The new look-ups are limited to the group's own nodes, and end in the same fetch of
one component under a committed manifest. Admission and shedding only delay or fail an epoch, and
depend on public state.

### Limits that remain

Those of the first two reviews, and:

- A flood below the transport, or of flow records, can still starve a gateway. If it lasts from the middle
  of an epoch until the offset, the member is a contributor without votes.
- A gateway polls the ledger again after an fsync, which shares the disk with the scan window's file. I did
  not measure whether that shows the window's size.

## Fourth review

A fourth language model, which wrote none of the code, documents or fixes, read every code change from
`499e89f` to **`bc2f7ed`** outside the checker. It also read the engine's circuits, scheduler, session,
prover, verifier and transcript, most of the descent, the gateway's scheduler, the ledger's follower, the
seal rule, and the detection rules in `docs/concepts/detection.md`. It did not read the field arithmetic, the
sumcheck's folding, Raft, flow decoding, or the configuration and handover code. It relies on the earlier
reviews for authorization and share storage, and ran no attack against a cluster.

**The new code adds no leak. I found no way to open a cell with fewer than `min_reporters` votes, to learn
more from the evaluation than its result, or to alter a result. P3 holds as worded.**

**But I cannot say that no path to a leak is open. P7 does not hold against a member that sends probes
(17, 18), and a group that can flood a network link chooses contributors (13).** All three disclose
through the published result. The design accepts that a prober finds monitored addresses, and that an
absence hints at the absent member's sources. It does not list a member's load or flooded destinations,
and it says that a group cannot choose the contributors.

| | Severity | Effect | P3 | P7 | Cheap fix |
| --- | --- | --- | --- | --- | --- |
| 18, new | Medium | A member learns whether a chosen /24 of another is flooded, and its rate of one vector | Holds | **Leak** | None |
| 17 | Low | A member learns that a chosen gateway's sketch was late | Holds | **Leak** | None; a longer offset narrows it |
| 13 | Medium | A group that floods a group or gateway chooses who is absent | Holds | **An accepted leak, but on demand** | None; a higher `min_contributors` narrows it |
| 16 | Low | The same, after 3 s of delay instead of 10 | Holds | Nothing beyond 13 | Yes |
| The repeated report | | Votes count in a later epoch | Holds as worded | Nothing beyond 17 | Keep it |

### 18. The flood rule reveals other traffic

A member votes for a flood source only if the destination's total, from all sources, reaches the
threshold. So the vote for the prober's prefix depends on traffic that the prober did not send.

1. A member sends 10 sampled packets of one vector from its own prefix to a /24 of the target. That is
   1,000 packets a second at 1:1000 sampling.
2. It scans any second member from that prefix, and adds its own vote. A root vote has no kind.
3. The prefix is released exactly if that /24 is flooded with that vector in that epoch.

By raising its rate towards the threshold, the prober measures the /24's rate of that vector. For `syn`,
that includes ordinary connections. It needs no forged address, faulty group or late sketch, only one of
the second member's monitored addresses. The target's private view shows the prober's prefix when it votes.

I gave the real detector, with default settings, SYN records at 1:1000 for one /24:

| Other sources, packets a second | Lowest rate at which the prober gets a vote |
| ---: | ---: |
| 0 | 100,000 |
| 10,000 | 90,000 |
| 37,000 | 63,000 |
| 80,000 | 20,000 |
| 100,000 or 200,000 | 1,000 |

The records were exact counts. Real sampling adds an error of about 3,000 packets a second to each test.
The release that follows from the three votes is from reading.

The same holds for every rule that makes one prefix's vote depend on other traffic. Noise floors show
a spoofed flood and its density, and the memory limit and the row and vote capacities show that a member
has many sources. I did not measure those.

No check in the protocol can remove this, because the result is correct. A higher `min_reporters` only
makes the prober scan more members. Only a flood rule that ignores other sources would, and it would report
busy clients. At `bc2f7ed`, `docs/concepts/privacy.md` says that a member learns neither another's destinations nor,
without delayed votes, that it is under attack. Both statements are wrong for a member that sends probes.

**Measured later on a cluster**, by a model that had not read the implementation: 5 members, default settings,
synthetic records at 1:1000 without sampling noise, and only the results of an uninvolved member.

| The prefix scans two members, and sends the target's /24 | Released |
| --- | --- |
| 10 sampled SYNs, with the /24 at 100,000 packets a second or more | 160 of 160 |
| The same, with the /24 below that, down to one sampled packet below | 0 of 160 |
| 9 sampled SYNs; or 10 during an NTP flood; or 10 with only one member scanned | 0 of 10 each |

Bisection over 10 epochs recovered the steady SYN rate of all 24 /24s, in steps of 100 packets a second.
Wrong guess above: the prober needs no vote of its own, only a monitored address at two members.

These changes would limit it. Each departs from the required detection rules, and none was built:

| Change | Hides | Does not hide | Cost |
| --- | --- | --- | --- |
| A secret threshold for each /24, between one and two times the required one | The absolute rate, within 100,000 packets a second | Changes of the rate, and large floods | Misses floods below the drawn threshold |
| Count flood votes apart from scan votes | Both, from a prober that only scans | Either, from one that floods other members or joins their floods | A second root, so twice its bytes and gates; a source that scans two members and floods one is not released |
| A flood rule on each source's own rate | Both | | Reports busy clients, and misses floods of many light sources |

### The earlier residuals

**17 is a leak under P7.** The design prescribes that late counts go into the next epoch, but does not
list what that reveals. It is also more than one bit: a prober that varies its own load on the gateway
can search for the headroom. A group has that control through its 170 ms of CPU time, and through the
hash of a false result body of up to 256 MiB, which runs at normal priority outside its budget. I
measured neither. The hash has since moved into the budget, in chunks of 256 KiB, with the decoding of
every response; a poll's attached bodies, which had no limit either, are refused above 512 KiB. An offset of 2 s would make lateness rare, and add 1.5 s to every result. Always
uploading the previous epoch's report would leave only stalls of a whole epoch, and add 10 s.

**13 departs from the threat model.** The disclosure itself is the accepted one, the comparison of results
with and without a member. But the attacker selects the member and the epoch, can repeat it, and can reduce
an epoch to itself and four chosen members. It takes a flood below the transport, and the contributor list
shows the exclusions. A `min_contributors` near the member count withholds such a small epoch. It does not
prevent the exclusion of one member.

**16 only makes 13 cheaper,** or exploits a group that is slow anyway. Removing the `is_contributor` filter
from `is_seal_due` removes it, and a slow group then waits up to 10 s again. Keeping a sender's first seal in
`Inbox::insert_statements` would keep the speed and turn the attack into a failed epoch, except across a
leader change. I tried neither.

**The repeated report is not a leak of its own.** A member still has one vote a cell, and three distinct
members did report each released source. P3 names no epoch; under the stricter reading "in the same epoch",
it does not hold for a late gateway. The result is then not the exact one for its epoch, and does not say
so. The alternatives disclose more: an empty submission subtracts the member, and a missing one shows its
load to everyone. A gateway that is starved from the middle of an epoch still counts towards
`min_contributors` without votes, so five contributors are not always five reports.

### Arguments checked

**Merged wide gates.** `nor_padded_gates` opens all three operands of a gate, each under its own pad, also
where two gates share an operand. I re-derived its expansion. Every product of two secrets in it is an
ordinary, proved gate, and `AndPublic` gets only opened values as its second operand. A wrong product of
pads reaches only later padded openings before the reports reject it.

**Padded openings.** The component of a pad that a cheater lacks comes from the next party's right key.
Its stream is selected by the chunk and the node, under a key that gate masks do not use. The honest parties
share only the component that the cheater lacks, and no message of the cheater makes their copies differ.
So the component and the hash that it receives agree, and it can predict each comparison. A circuit whose
first layer draws pads waits for the keys, and thus for the context comparison.

**Proof keys and segments.** Salts, proof pads and final masks derive from the segment's index, and the
masks also from the batch's. Both sides hash the same gate messages before a proof, because exchanges are
received in the order sent. With the wider chunks, a layer for 400 members exceeds 2^21 gates, and its
segment has several batches. Each is checked.

**The argument in the specification** matches the code, and I re-derived its bounds. It leaves one
step implicit: "the share of `c` follows from `U·V = c`" needs an honest prover's statement to stay true
after a cheater's wrong gates. That holds; see "Altered earlier gates" above.

**Kernels.** The bit-sliced product has no branch or index that depends on data. Only the prover uses it,
so an error in it could not admit a false proof. Every kernel's proofs pass, with equal messages.

**The rest.** Placement and the upload's node depend on the epoch's parity, the group and the roster, and
never on a report. The repeated probe stays inside a group. The skipped second fold and the earlier removal
of noise are in the detector, and add no message; their effect on votes belongs to 18. A comparison of
tokens shows that the two renaming commits change only identifiers, punctuation and layout, and one of
lines that the split of three files only moves code. I checked those three commits in no other way.

**Runs.** The 48 tests of `sodalis-mpc` pass. Two temporary checks also passed. In 4,736 compiled threshold
circuits of all four goals, each of 92,637 padded openings had a pad that was drawn once and opened once,
and every second operand of `AndPublic` was public. For 400 votes, wide gates and 16,384 cells, both
honest parties rejected a flipped gate in each layer before any result was opened.

## After the fourth review

Finding 16 is fixed: a seal's extension no longer depends on the other groups' seals.

Findings 13, 17 and 18 are open. These changes for 18 were considered, and none was built:

| Option | Why not |
| --- | --- |
| Vote for a flood source by its own rate alone | It reports busy clients, and misses the sources of a distributed flood. |
| A secret factor on each destination's threshold | It hides the absolute rate, and neither a flood nor a change in the rate. Floods near the threshold are missed. |
| Require a flood vote at three members, not a vote of any kind | The prober sends flood packets to a second member instead, at that member's full threshold. It raises the cost only, and loses sources that scan some members and flood others. |

The vote depends on the destination's total by the definition of a flood. So either that rule or P7 has to
change, which is a decision for the consortium.
