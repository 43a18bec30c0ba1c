# Cases that the fixes leave

Many files in [bugs/](bugs) name a case that their fix does not cover. A model compared each with the promises of 37eeff9.
A case that it reproduced has an "Expected failure" in its file and an entry in the known issues. One that a later fix covers has
"Fixed since". The rest are below. They were judged from the journal alone, without a run.
The fixes of version 6 added further cases, which their authors read from the code.

## They break a promise, and have no test

| Case | File |
|---|---|
| Without a quorum, an operator's request has its audit entry on one disk, whose loss loses it. Ten attempts did not reproduce that. | [audit_log_misses_requests](bugs/audit_log_misses_requests.md) |
| A member that has lost the message with a sensor's new source, and is the primary of the next epoch, can mark by the former source for 250 ms | [empty_primary_omits_outage_marks](bugs/empty_primary_omits_outage_marks.md) |
| A sensor that another source still feeds can get an outage: if an epoch begins between a `DELETE` and its commit, at the clean stop of a redundant connector, at any expiry after an upgrade until it reports, or if an area token holds under its writer's name | [outage-sources](outage-sources.md) |
| After a power loss of the bridge's machine without `--will-topic`, the death of a QoS 0 or Sparkplug sensor that is no KPI sensor can be dropped | [mqtt_publishers_and_restarts](bugs/mqtt_publishers_and_restarts.md) |
| An OPC UA bridge that is killed during a backlog of several messages, after a clean stop, starts no outage | [opcua_kill_before_hold](bugs/opcua_kill_before_hold.md) |
| An OPC UA backlog in one message that takes over `max_hold` + 7 s can cost the hold | [opcua_reconnects_and_gaps](bugs/opcua_reconnects_and_gaps.md) |
| A writer without a hold whose first nine polls span a failover starts no outage if it stops within the next nine | [failover_forgets_poller](bugs/failover_forgets_poller.md) |
| After two outages of equal length within 16 polls, a third one is missed | [slow_poller_gets_modeled_jobs](bugs/slow_poller_gets_modeled_jobs.md) |
| The event feed shows an inventory's exchange of two bodies as a rename, if the object records another discrepancy later in that instant | [event_feed_misnames_bodies](bugs/event_feed_misnames_bodies.md) |
| A table of two text columns with an unknown header, above another table, can pass for title rows | [unknown_table_passes_for_title](bugs/unknown_table_passes_for_title.md) |
| "Set contents" in the dashboard adopts a new body for an upper-case ID, if the real one has lower-case letters and is in another object | [dashboard_misreads_mixes_and_contents](bugs/dashboard_misreads_mixes_and_contents.md) |
| `feed` misses a resend or correction whose response is lost, if it is sealed and the primary restarts before the retry | [feed_misses_resends_of_late_readings](bugs/feed_misses_resends_of_late_readings.md) |
| An edit within 64 jobs of the upgrade to version 6 keeps a line's outdated cycle factor | [estimates_outlive_their_origin](bugs/estimates_outlive_their_origin.md) |
| Repeated overloads can exceed `memory_budget`, since queries, repairs, backups and the log hold a whole compressed segment or tail | [overload_exceeds_memory](bugs/overload_exceeds_memory.md) |
| The lag can grow with orders that a change's check has missed, or with a query step that decodes a large checkpoint | [faster_line_with_large_plan](bugs/faster_line_with_large_plan.md), [large_states_block_protocol_thread](bugs/large_states_block_protocol_thread.md) |
| An epoch with another cause during a drain may wait for the copy of a tail | [move_replaces_quorum_of_log](bugs/move_replaces_quorum_of_log.md) |
| Two simultaneous `declare-lost` commands that together exceed the limit can each declare one node and fail, if the coordinator changes or none is elected | [refused_declaration_declares_first_node](bugs/refused_declaration_declares_first_node.md) |

The remaining cases of orders and sparse sensors belong to the known issues on those topics,
whose tests show only some of them.

## Seen once, without a cause

- Twice, an MQTT bridge was not current again within 85 s after a pause of 14 s, and logged nothing; the second time the machine was overloaded. Over 300 repeats did not show it, so it is unknown whether
  [its new request for the commit point](bugs/expired_source_hides_second_outage.md) causes that.
- In the simulator, an empty node waited 20 s for a reply with the genesis record.
- A healthy node was evicted for 7 s at 450,000 readings/s on five machines, with commit 5801e1a.
- A holding source's readings were refused as late on 129 local nodes, with release 7ffd00f.

## They break none

| Reason | Examples |
|---|---|
| A fault costs only time, or an explicit error | A relieved node slows a catch-up (`starved_node_is_not_relieved`). `plant apply` needs a node with a link to the coordinator (`cut_between_router_and_primary`). A read-only disk counts as absent (`full_disk_blocks_cold_start`). A value file that is unreadable for 12 s is copied again (`transient_read_error_erases_segments`). A column `SpeedQuality` with scores fails a historian file until it is ignored by name. |
| The outcome of a request without a response is unknown | `unfenced_requests`, `timed_out_declaration_is_chosen`, `command_failures`, `paused_request_advances_new_hold` |
| It is beyond the fault model | A clone with its memory (`replaced_voter_splits_cluster`); a third wrong clock (`corrected_clock_jump_commits_future`) |
| The input has its documented meaning | A lone `quality=64`, a counter's jump below the limit, a gate that stays released until its next reading, a compressed body without `Twinwarp-Source`, a Python thread that pauses and then writes old readings |
