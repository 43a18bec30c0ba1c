# The promises that 436a7b59 had weakened

**Problem.** A model-run review of the documents of 436a7b59 listed each place where they promise less than the requirements or an earlier release. Some wording had followed a failing run.

**Method.** A model compared each row with today's documents and the journal; it ran nothing for this file. *Restored* means that the linked fix has a test.
*Impossible* has the two situations that no node can tell apart, or the information that is gone. **Open** rows are neither: a fix may exist, and none was found or tried.

## Restored

| Weakening | Fix |
|---|---|
| The audit of the large plant had never finished | [It finishes](large-run.md) |
| A generated ID beyond an object's limit became two parts | [It is rejected](bugs/inventory_duplicates_body.md) |
| Beyond 16 areas in a loop, each exit counted | [Those areas record IDs](bugs/many_looped_areas_count_every_exit.md), up to 4,096 |
| A repeated plan of job numbers was built again | [It is recognized, or gets 409](order-sequences.md) |
| The backtest's content target had gained two standard errors | The target is the original one again, and [cases miss it](../docs/plant-validation.md#forecasts) |
| `bottleneck` was wrong in up to half of its answers | [It is null unless decided](bottleneck.md), which it seldom is in a balanced plant |
| A feeder took blocking for failures; a queue lay on the wrong side of counted lanes | [Feeders](bugs/feeder_takes_blocking_for_failures.md), [lanes](bugs/queue_moves_before_counted_lanes.md) |
| A node without a quorum accepted a revoked token for settings, drains and declarations | [It asks three control nodes](bugs/revoked_token_acts_through_absent_node.md) |
| An area's token could close any source, or empty another area | [It gets 403](bugs/area_token_affects_other_area.md), except for [a body whose move is not committed](bugs/area_inventory_takes_uncommitted_body.md) |
| A kill during a release of history reported damage | [The order of the writes](bugs/killed_release_reports_damage.md) |
| A deleted source, and a writer without a hold that polls, counted as observed | [Both are outages](outage-sources.md) |
| A unit in a value was dropped, whatever it was | [It must be the sensor's](bugs/error_text_is_stored_as_number.md) |
| A restart of the MQTT bridge forgot its publishers | [They are in its state file](bugs/mqtt_publishers_and_restarts.md) |
| `feed` missed a sealed resend | [Replicas keep the last 256](bugs/feed_misses_resends_of_late_readings.md), unless the primary restarts |
| The README lacked the refused share and the planners' wait; `verify` covered 2 idle seconds | The README has both, and [`verify` covers the load](bugs/main_job_verifies_idle_interval.md) |

## Impossible

| Weakening | Why |
|---|---|
| Three lost disks of a log can lose a reading unnoticed | An acknowledgement needs three of five members. If exactly those lose their disks, the other two equal those of a run without the reading. Waiting for more would stall at two faults. |
| A restore revives a token that was revoked after the last backup, if all disks are gone | No copy of the revocation exists. `restore` lists the valid tokens. |
| The audit entry of a request without a quorum is on one disk | Declaring a node lost must work without a quorum. The entry cannot reach nodes that are absent. |
| A lost last record of a log is not detected | The disk equals one whose write was interrupted. It counts as an old disk. |
| Equal pulses with one timestamp count once, and a retried line without a timestamp twice | A retry and a second request have the same bytes, and line protocol has no sequence. |
| A writer of changes without a hold counts as observed after it has stopped | It sends nothing, whether it or its station has stopped. |
| A source that reaches only dead nodes loses its hold | No live node can tell it from a dead source, which must not stop commit. |
| Values that a broker or an OPC UA server has dropped are lost | They never reach the connector, which marks the gaps for which it has evidence. |
| A counter without `max` loses a job at a wrap to 0 from an unusual limit | A reset sends the same values. |
| Without levels or readers, contents are guessed | [Two histories have the same readings](undetermined-values.md), and the answer says so. |
| An effect that has not settled has no `rank` | The runs do not decide it. A longer `extension` can. |

## Kept by design

| Weakening | Reason |
|---|---|
| Each fault starts an epoch and voids all grants | [Keeping grants is unsafe](takeover.md) |
| A zone's loss is survivable only once status says so | Replicas and voters must first [spread](zones.md) |
| `cluster upgrade` declares absent machines lost; `declare-lost` takes at most two, or a zone | [Upgrade](upgrade.md), [cold start](cold-start.md) |
| With tokens, a node without contact answers 503 after 13 to 18 s | Otherwise [a revocation could not return](tokens-and-audit-log.md) |
| History that a backup lacks can fill the disks | The alternative is [a silent gap](bugs/outage_expires_history_before_backup.md) |
| An overdue MQTT publisher holds commit for up to `max_hold` | Otherwise [its backlog is late](mqtt-publisher-holds.md) |
| `DELETE` of a source waits after an eviction; the bridge's buffer for QoS 0, planned orders, and single what-ifs have limits | Each ends in a wait or a refusal with its cause |
| An `ingest` token may send inventories; the audit log keeps 400 bytes of a request; a loopback cluster needs no token; a what-if without `at` starts up to 60 s earlier | Programs for 436a7b59 rely on these, and each page states them |

## Open

| Weakening | State |
|---|---|
| 1,000 machines, and a healthy lag under 2 s with the large plant | [Measured, and missed](large-run.md) |
| The lag's p99 on 80 and on five machines, the planners' wait, and the memory for each reading | [Where the time goes](where-the-time-goes.md) |
| The lag under heavy packet loss, at the loss of an overloaded zone, and at a whole plant's inventory | [The inventory](bugs/plant_inventory_stalls_commit.md) is faster; all remain known issues |
| A what-if fails as `unavailable` after 32 new schedulers; a cancellation can drop read replications after 10 s without a node | Not tried |
| The target for the forecast's bias is 2% instead of 0.5%; effects agree only within 20% plus three standard errors | [Both stand](../docs/plant-validation.md#forecasts) |
| A sink's reader can disagree with its jobs; a repaint loop's store gains parts; readers alone miss failures | [Sink](sink-reader.md) and [readers](bugs/readers_miss_most_failures.md) are partly fixed; the [store](content-drift.md) is not |
| A speculative read can lack other LPs' parts | [Only marked](bugs/speculative_read_omits_other_lps.md) |
| Losses and KPI shares differ by milliseconds; refusal counts lack a refusal that only a copy got; `commit_point` in responses to writes has no order between nodes | Not tried |
| After a failover, a delayed copy in line protocol can win on a connection that is still open | [Narrowed](bugs/line_protocol_drops_returning_state.md) |
| A machine whose clocks were all stopped dates a line without a timestamp too early | It has [no local evidence](bugs/resumed_machine_uses_old_time.md). Asking the coordinator first would add a round trip to each request, and was not built. |
| Telegraf and a real PLC have never been run | Neither was available |

The [known issues](../docs/known-issues.md) have the state of the delayed heartbeat, of two devices on one sensor, and of a revoked token during an interrupted upgrade.

## Contradictions

The review also listed 23 pairs of sentences. Four were left at the last comparison, and the weaker sentence was the true one in each:
the order of commit points in P4, the loss of a server room in the README, the limit of 16 looped areas, and the coverage of P10 to P90.
