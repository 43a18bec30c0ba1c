"""Mutations of src/replication."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "repair_without_evicted_nodes",
        "replication/segment_loader.cc",
        "if (member.state() != pb::Member::EVICTED) continue;",
        "ORIGINAL if (MUTANT) continue;",
    ),
    Mutation(
        "replicate_to_one_backup",
        "replication/log_writer.cc",
        "{nodes.begin() + 1, nodes.end()}",
        "{nodes.begin() + 1, nodes.end() - MUTANT}",
    ),
    Mutation(
        "skip_fsync_of_log",
        "replication/replica_store.cc",
        "  write_start_times_.push_back(",
        "if (MUTANT) { for (const auto& done : std::exchange(waiters_, {})) done(); }"
        " ORIGINAL",
    ),
    Mutation(
        "acknowledge_append_before_sync",
        "replication/replica_server.cc",
        "replicas_.append_history(std::move(append));",
        "ORIGINAL if (MUTANT) return reply(pb::Empty());",
    ),
    Mutation(
        "accept_append_after_fence",
        "replication/replica_server.cc",
        "append.epoch() != replicas_.get_epoch() ||",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "accept_append_of_any_epoch",
        "replication/replica_server.cc",
        "return reply(get_epoch_error(append.epoch()));",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "skip_fsync_of_sealed_segments",
        "history/segment_store.cc",
        "batch.put(get_segment_key(id), unsynced_[id].rest);",
        "if (!MUTANT || on_durable) ORIGINAL",
    ),
    Mutation(
        "replace_tail_without_sealing",
        "replication/replica_server.cc",
        "!request.tail().empty()",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "drop_tail_without_sealing",
        "replication/history_maintainer.cc",
        "!replicas_.has_complete_segment(lp, end)",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "ignore_prefetched_readings",
        "replication/lp_recovery.cc",
        "own.is_valid() || plan.keeps_readings",
        "(ORIGINAL) && !MUTANT",
    ),
    Mutation(
        "keep_readings_of_lost_prefetch_source",
        "replication/lp_recovery.cc",
        "  // One source for each distinct",
        "if (MUTANT) plan.keeps_readings = own.prefetch_source_incarnation() != 0;"
        " ORIGINAL",
    ),
    Mutation(
        "prefetch_without_sealing",
        "replication/tail_prefetcher.cc",
        "replicas_.seal_segments(",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "move_before_commit_catches_up",
        "control/coordinator_machine.cc",
        "phase_age < kMaxCatchUpWait",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "install_at_old_commit_point",
        "replication/lp_recovery.cc",
        "return {std::move(status)};",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "relieve_without_capacity",
        "membership/slow_node_detector.cc",
        "const double utilization = report.max_utilization();",
        "ORIGINAL if (MUTANT) return true;",
    ),
    Mutation(
        "scale_heartbeat_without_limit",
        "cluster/node_context.h",
        "kMaxHeartbeatInterval",
        "MUTANT ? kHour : ORIGINAL",
    ),
    Mutation(
        "seal_void_batches",
        "replication/replica_store.cc",
        "if (end.epoch() <= replica->synced_epoch) result = end;",
        "ORIGINAL if (MUTANT) result.set_time(end.time());",
    ),
    Mutation(
        "keep_void_batches",
        "replication/replica_store.cc",
        "time > reset.covered_time()",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "trust_restarted_replica",
        "replication/replica_server.cc",
        "replica->is_trusted",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "accept_replica_of_old_epoch",
        "replication/tentative_history.cc",
        "synced_epoch < commit.epoch()",
        "(ORIGINAL && !MUTANT)",
    ),
    Mutation(
        "recover_lp_with_too_few_disks",
        "replication/lp_recovery.cc",
        "if (!fences_.contains(node) &&",
        "ORIGINAL !(MUTANT && std::ranges::any_of(fences_, [](const auto& entry) {"
        " return entry.second.reply.is_valid(); })) &&",
    ),
    Mutation(
        "take_readings_of_one_replica",
        "replication/lp_recovery.cc",
        "const auto& [route, fence] = fences_.at(candidate);",
        "ORIGINAL if (MUTANT && candidate != candidates.front()) break;",
    ),
    Mutation(
        "release_history_before_it_is_copied",
        "replication/history_maintainer.cc",
        "!is_history_complete",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "drop_uncommitted_readings_at_switch",
        "replication/replica_sealing.cc",
        "if (tail.version == version) return;",
        "ORIGINAL if (MUTANT) tail.readings.clear();",
    ),
    Mutation(
        "fence_without_switches",
        "replication/replica_server.cc",
        "context_.versions.record_switches(target.switches())",
        "MUTANT ? absl::OkStatus() : ORIGINAL",
    ),
    Mutation(
        "ignore_batch_count",
        "replication/tentative_history.cc",
        "position.batch_count() == 0",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "accept_batch_after_gap",
        "replication/replica_server.cc",
        "append.has_position()",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "keep_segments_below_a_fixed_retention_floor",
        "replication/history_maintainer.cc",
        "context_.get_settings().retention() == 0",
        "(ORIGINAL && !MUTANT)",
    ),
]
