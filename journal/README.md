# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the reason for the choice.
An entry describes the product as it was when the entry was written, so a later one may replace it. The [manual](../docs/README.md) describes the product as it is now.

[`bugs/`](bugs) has a report on each bug that a test or a review found, with its cause and fix.

## Design decisions

### The sketch and its evaluation

- [Baseline](baseline.md)
- [The sketch and its descent](sketch.md)
- [Sharing](sharing.md)
- [Verifying the AND gates](verification.md)
- [A merge whose traffic does not grow with the members](linear-merge.md)
- [A root with two products, and the outbreak's overlap](two-product-root.md)
- [Three rounds a level](prepared-levels.md)
- [Root gates as shards arrive](early-root-gates.md)
- [The circuits' CPU time and rounds](circuit-speed.md)
- [Which nodes exchange gates](counterparts.md)
- [Table seeds](table-seeds.md)
- [Which sources get a row in a large botnet](row-selection.md)
- [A kind for each host](host-roles.md)
- [Checks against sweeps](sweep-checks.md)
- [Uploading to, and evaluating with, four groups](four-group-evaluation.md)
- [A compact root for large consortia](compact-root.md)
- [The threshold for many members](min-reporters.md)
- [Thresholds above 3 in the linear merge](multilinear-threshold.md)
- [Five groups that withstand two](five-groups.md)

### Agreement, configuration and recovery

- [The epoch protocol](epoch-protocol.md)
- [Agreement among three or four groups](agreement.md)
- [Raft, and restarting from a disk that may be old](consensus.md)
- [Restarts of a majority: the fence, and continuing without a voter](restart-fence.md)
- [Stragglers and partial contributors](stragglers.md)
- [The invariants of the seal](seal-invariants.md)
- [Finding a silent group, and choosing the spare](silence-and-spare.md)
- [Overload](overload.md)
- [Where an epoch can lack an entry after 30 s](result-deadline.md)
- [Slow nodes](slow-nodes.md)
- [One time estimator](time-estimator.md)
- [Configuration changes and the handover](configuration-changes.md)
- [Configuration versions in the ledger](versions-in-the-ledger.md)
- [Long-term keys, approvals and the pool of proposals](operator-keys-and-proposals.md)
- [Changing the groups of a running consortium](group-changes.md)
- [Explicit founding, and recovery by checkpoint](recovery.md)
- [Storing and following the ledger](ledger-replication.md)

### Uploads, storage and the network

- [Streaming the epoch](streamed-epoch.md)
- [When a gateway uploads](upload-timing.md)
- [The uploads of a large consortium](large-uploads.md)
- [From the close to the signed submission](close-time.md)
- [Share storage and shard evaluation](share-storage.md)
- [The second copy of a share](second-copy.md)
- [When a gateway stores its shares](outbox-writes.md)
- [From the last shard to a gateway](result-delivery.md)
- [Transport](transport.md)
- [The call layer](call-layer.md)
- [Control traffic, and the cost of a message](control-traffic.md)
- [Stalls on the network](network-stalls.md)
- [An aggregator's CPU time outside the circuits](wake-ups.md)
- [jemalloc instead of mimalloc](allocator.md)
- [Parity instead of the standby's copy](parity.md)
- [Long round trips](long-round-trips.md)
- [Batched uploads](batched-uploads.md)

### Flows and collectors

- [Flow decoding](flow-decoding.md)
- [Record times and exporter identities](record-times.md)
- [Files that users type or save](user-files.md)
- [Collector speed and socket drops](collector-speed.md)
- [From collectors to the gateway](collector-delivery.md)
- [A flood that exceeds a collector's link](subsampling-on-a-full-link.md)
- [Faults that lost votes without a mark](unmarked-losses.md)
- [Marking the votes that a fault removes](window-gaps.md)

### Detection

- [The scan window and the thresholds](detection-thresholds.md)
- [The default vote lifetime](vote-lifetime.md)
- [Scanners by their targets](scan-targets.md)
- [Scans without SYN, light scanners and large botnets](stealth-and-light-scans.md)
- [The noise floor and the memory limit](noise-floor.md)
- [Saving only the changes of the scan window](scan-window-changes.md)
- [The flood detector of 0.4.0](flood-detector.md)
- [Floods as an excess over a baseline](flood-baselines.md)
- [Telling floods from surges by lengths, flows and crowds](flood-signs.md)
- [Floods and innocents with the same records](identical-flood-records.md)
- [The close in the baselines' warm-up](warm-up-close.md)
- [Slow scanners](slow-scans.md)
- [Attempts and proofs for the open bugs of the scan rules](open-scan-bugs.md)

### Privacy

- [What the result reveals](result-leakage.md)
- [Hiding a member's counts from a prober that fills its sketch](spare-capacity.md)
- [Limits that showed ordinary traffic](detector-limits.md)

### The gateway and its consumers

- [Blocklist defaults](blocklist.md)
- [The ranking of a full list](full-list.md)
- [Updating nftables with differences](nftables-differences.md)
- [Events and address history](events-and-history.md)
- [One store for a gateway's views](gateway-store.md)
- [A gateway's memory](gateway-memory.md)
- [An idle gateway's CPU time](idle-gateway.md)
- [API clients and the submission](api-limits.md)
- [Speed of `verify` and the HTTP API](interface-speed.md)
- [Own floods and their receivers](own-floods-and-receivers.md)
- [The AS, country and tags of an entry](enrichment.md)
- [Reloads, and restarts that keep the routes](reload.md)
- [Totals for 13 months](trends.md)

### Installation and upgrades

- [Independent upgrades](independent-upgrades.md)

### Tests

- [The generator and its ground truth](generator.md)
- [Capacity in the simulation](simulated-capacity.md)
- [The independent fault check](fault-check.md)
- [Testing faulty parties](faulty-parties.md)
- [A black-box suite of legitimate surges](surge-suite.md)
- [Running the tests in parallel](parallel-tests.md)
- [Replacing the reproduction scripts](reproductions.md)

## Other entries

### Reviews

- [Audit against specifications and defaults](audit.md)
- [Privacy review](privacy-review.md)
- [Review of the leak fixes and the last changes of 0.2.0](leak-review.md)
- [Review of the circuits of 0.2.0](circuit-review.md)
- [Review of the streamed protocol](protocol-review.md)
- [Do the marks and calls of 0.3.0 depend on traffic?](traffic-dependence-review.md)
- [Do the last fixes of 0.3.0 depend on traffic?](traffic-dependence-final-review.md)
- [Do the fixes of 0.4.1 depend on traffic?](traffic-dependence-0.4.1.md)
- [Review of 0.4.0: privacy, and the evaluation with four groups](review-of-0.4.0.md)
- [Leads on availability](availability-leads.md)
- [Review of fault tests that changed after they failed](changed-fault-tests.md)

### Measurements and checks

- [Latency on separate machines](latency.md)
- [The streamed design on separate machines](cluster-runs.md)
- [The figures of 0.2.0 and 0.3.0](figures-of-0.2.0-and-0.3.0.md)
- [The runs behind the figures of 0.2.0](final-runs.md)
- [Measurements on an idle machine](idle-measurements.md)
- [0.2.0 against earlier versions on one machine](one-machine-comparison.md)
- [Detection of 0.3.0 against 0.2.0](detection-against-0.2.0.md)
- [Four groups in the configuration, and on real processes](four-group-check.md)
- [Three groups, the soak test and the planted bugs of 0.4.0](three-group-check.md)
- [Fuzzing the wire and stored formats of 0.4.0](fuzzing-formats.md)
- [The reproductions and the extended tests on 0.4.0](regression-check.md)
- [The promises of 0.4.0, checked with four groups](promise-check.md)
- [Where the manual of 0.4.0 promised less than the goal](weaker-promises.md)
- [Checking the upgrade from 0.1.0](upgrade-check.md)
- [Bugs that fault tests found](fault-bugs.md)
- [Failures in the simulation's sweeps](seed-failures.md)
- [Four groups on separate machines](four-groups-on-machines.md)
- [The last checks of 0.4.1](checks-of-0.4.1.md)
- [What the fixes of 0.4.1 cost in speed](cost-of-0.4.1.md)
- [Where the time of an epoch goes](time-of-an-epoch.md)
