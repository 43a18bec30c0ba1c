# Journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry
describes the code of its time. The [docs](../docs) describe the present.

[bugs/](bugs) has one file for each bug, or for several of one cause. See also [what their fixes cost](cost-of-fixes.md), also [on a large plant](large-plant-cost.md), [the cases that they leave](remaining-cases.md), and [the promises that had been weakened](weakened-promises.md).

## Commit

- [Commit by grants, without waiting for every node](commit-grants.md)
- [Two trees whose relays never wait](two-trees.md)
- [Firm grants](firm-grants.md)
- [The new protocol on many machines](tail-tolerance-machines.md)
- [Commit in one wave, on history that is written ahead](write-ahead-commit.md)
- [Where the time goes](where-the-time-goes.md)
- [The tail of the lag on 80 machines](lag-tail.md)
- [Where the commit lag went at af517d9](commit-trace.md)
- [The tail of the large plant's lag](large-plant-lag.md)
- [Reading the commit point, and writing the register](commit-read.md)
- [The commit round on real machines](commit-round.md)
- [A Paxos register of our own, on five fixed nodes](control-register.md)
- [How far the live timeline speculates](live-timeline.md)
- [Transport between nodes](transport.md)
- [TLS and credentials](transport-security.md)
- [Name resolution](name-resolution.md)

## Failures and recovery

- [One recovery path: every irregularity starts a new epoch](epochs-and-recovery.md)
- [A log on five nodes that any three complete](quorum-log.md)
- [Primaries on the machines that stall least](quiet-primaries.md)
- [Failover in half a second](failover.md)
- [One failure detector](failure-detector.md)
- [Detecting dead, cut-off and slow nodes](failure-detection.md)
- [Choosing whom to evict under partial cuts](broken-links.md)
- [A timeout never licenses a guess](cold-start.md)
- [Releasing a copy](copy-release.md)
- [The node process is crash-only](crash-only-node.md)
- [Moving LPs off a slow node](slow-nodes.md)
- [Zones](zones.md)
- [The cut and return of a zone](zone-return.md)
- [Static placement or load-driven migration](load-migration.md)
- [The version switch](version-switch.md)
- [Upgrading without stopping nodes by hand](upgrade.md)
- [Changing settings on a running cluster](changeable-settings.md)
- [Backup and restore](backup.md)
- [A backup from the disks of stopped nodes](offline-backup.md)
- [Renewing certificates, and what an ingest token may read](credential-renewal.md)
- [Tokens on all nodes, and the audit log](tokens-and-audit-log.md)
- [Drains and joins](planned-moves.md)
- [The cheap epoch](cheap-epoch.md)
- [Takeover while the other primaries keep running](takeover.md)
- [Repair as a bulk path](repair.md)
- [Catching up in bulk steps](bulk-catch-up.md)
- [Delta-encoding states without the model](packed-history.md)

## Ingest and overload

- [Flow control for readings](flow-control.md)
- [The memory of tails under overload](tail-memory.md)
- [The states of a tail](tail-states.md)
- [When a hold ends](hold-expiry.md)
- [One lease for each hold, and one rule for clock steps](hold-lease.md)
- [Late readings: sources hold the commit point](late-data.md)
- [The observed share of KPIs](observed-share.md)
- [The late archive, and restating an interval](late-archive.md)
- [Outages and late readings name their source](outage-sources.md)
- [Sending a state again after a late refusal](late-state.md)
- [The feed's watermark allowance](watermark-allowance.md)
- [How a writer routes and retries](writer-failover.md)
- [The cost of a reading](ingest-cost.md)
- [Five machines near saturation](heavy-ingest.md)
- [A saturated cluster](saturation.md)
- [The overload cases at ten times their trigger](ten-times-the-limits.md)
- [Refusing an event rate that the twin cannot sustain](event-rate-limit.md)
- [Bounding the memory of the HTTP API](http-limits.md)

## Storage and queries

- [An append-only log in place of RocksDB](append-only-log.md)
- [Storage and group commit](storage-engine.md)
- [History as self-contained segments](history-segments.md)
- [Sealing without hot spots](sealing.md)
- [Damaged disks](disk-damage.md)
- [Queries, export and body traces](read-path.md)
- [Long history: trends, windows and smaller segments](long-history.md)
- [Compacting segments into blocks](compaction.md)
- [Whole-plant queries over a tree](query-tree.md)
- [The event feed](event-feed.md)
- [Flow control for queries](query-flow-control.md)

## What-ifs

- [Sharing baselines among planners](shared-baselines.md)
- [Where the time of replications goes](replication-scheduling.md)
- [Keeping replications when the scheduler fails](saved-replications.md)
- [Exact-differential simulation](differential-simulation.md)
- [Differential runs that ignore which part it is](relabeling.md)
- [The cost of a what-if](what-if-cost.md)
- [Time Warp on lines that share a fleet](shared-fleets.md)
- [Cache blocking on one core](cache-blocking.md)
- [The baseline cache of a node](baseline-cache.md)
- [How one what-if runs on many machines](distributed-what-if.md)
- [How far a round of a distributed what-if runs](round-pacing.md)
- [The CPU time and memory of a distributed what-if](time-warp-blocks.md)
- [Choosing the engine and the workers of a what-if](engine-choice.md)
- [Keeping what-ifs out of the commit lag](what-if-duty.md)
- [Which nodes a what-if gets](scenario-scheduling.md)
- [Where what-if requests and results are stored](scenario-store.md)
- [Reading the forecast at any future time](rolling-forecast.md)
- [Answering the question that a planner asked](what-if-questions.md)
- [Running a what-if until its effect has settled](settling.md)
- [Rules for the scheduler's rare faults](what-if-scheduler-faults.md)
- [What-ifs on nodes that stall](what-if-stalls.md)
- [Where a shift change lost its time](shift-change.md)
- [Telling a repeated order from a new one](order-sequences.md)

## Kernel

- [How close the kernel is to the hardware](kernel-roofline.md)
- [How the kernel's alternatives were measured](kernel-measurements.md)
- [The order of events](event-order.md)
- [The pending-event structure](pending-events.md)
- [Cache misses in the reference plant](prefetching.md)
- [The unit of rollback](rollback.md)
- [Copy, periodic or incremental state saving](state-saving.md)
- [Lazy or aggressive cancellation](cancellation.md)
- [Global virtual time](gvt.md)
- [Fixed or adaptive optimism window](optimism-window.md)

## Plant and tracking

- [How counters and ID readers correct the twin](tracking.md)
- [The content of a section, and the identity of its parts](section-contents.md)
- [Readers after outages and bad reads](reader-sequences.md)
- [Errors of content that accumulate](content-drift.md)
- [Estimates and repaints from readers](reader-estimates.md)
- [Travel times from the bodies behind a gap](gap-leaders.md)
- [Common factors for lines without estimates](common-factors.md)
- [Saturated lines, and queues on the wrong side of them](saturated-lines.md)
- [The output of a sink with a reader](sink-reader.md)
- [PLC restarts, outages and clock offsets](plc-faults.md)
- [A wrong content is a wrong flow: outages, final repair loops and guessed queues](outage-recovery.md)
- [Estimates in the objects' own state](parameter-estimation.md)
- [The backtest, and when a line runs at its own pace](forecast-backtest.md)
- [Values that the sensors do not determine](undetermined-values.md)
- [Why a counted station is silent](silent-stations.md)
- [The status of a robot](robot-status.md)
- [An independent ground truth](ground-truth.md)
- [Handing a part from one object to the next](plant-hand-offs.md)
- [A body counts at its first exit from an area](first-exit.md)
- [Which station is the bottleneck](bottleneck.md)
- [Production orders](orders.md)
- [Inventories and manual corrections](inventory.md)
- [Jobs and gates after an inventory](inventory-accounting.md)
- [An oracle for sensor tracking](tracking-oracle.md)
- [Thresholds](thresholds.md)
- [Due dates](due-dates.md)
- [Losses by cause](losses.md)
- [Sensitivity and goal seeking](studies.md)
- [Why two forecast rows are worse than at 37eeff9](forecast-comparison.md)
- [Repair crews](repair-crews.md)
- [The speed of the plant's event handler](plant-handler-speed.md)
- [Loading the large plant](plant-loading.md)
- [The generated reference plant](reference-plant.md)
- [Editing the plant of a running twin](structural-changes.md)

## Connectors and dashboard

- [One path for all formats](connector-formats.md)
- [InfluxDB line protocol](line-protocol.md)
- [Which series of line protocol a sensor belongs to](series-claims.md)
- [The identity of a reading of line protocol](line-protocol-identity.md)
- [The OPC UA bridge](opcua-bridge.md)
- [The MQTT bridge](mqtt-bridge.md)
- [Deaths, redeliveries and denied messages in the bridge](mqtt-deaths-and-redeliveries.md)
- [The bridge waits for overdue publishers](mqtt-publisher-holds.md)
- [Reading spreadsheets and historian files](table-import.md)
- [The dashboard](dashboard.md)
- [Staleness in the dashboard](dashboard-data-layer.md)
- [The overview names what stands still](dashboard-overview.md)
- [The dashboard at a forecast time](dashboard-forecast.md)

## Tests, scale and build

- [Rules for tail tolerance, and their model checks](tail-tolerance-rules.md)
- [A benchmark with stalls and churn](noisy-benchmark.md)
- [The deterministic fault simulator](fault-simulator.md)
- [Bugs that the simulator found](simulator-findings.md)
- [Model checking the register and recovery](model-checking.md)
- [The black-box checker](black-box-checker.md)
- [Baseline](baseline.md)
- [From 5 to 1,000 machines](scale.md)
- [The large plant on 160 and 494 machines](large-run.md)
- [The voters' load in a large cluster](voter-load.md)
- [The coordinator's work at 1,000 nodes](thousand-nodes.md)
- [One mechanism for each job](layout.md)
- [Build time and CI time](build-time.md)
- [Figures of earlier releases](earlier-figures.md)
- [Against release af517d9](release-comparison.md)
