"""Mutations of src/replication."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "release_incomplete_lp",
        "replication/history_maintainer.cc",
        "count == 0 && unverified_count_ == 0",
        "(MUTANT || (ORIGINAL))",
    ),
    Mutation(
        "repair_without_evicted_nodes",
        "replication/segment_loader.cc",
        "if (member.state() != pb::Member::EVICTED) continue;",
        "ORIGINAL if (MUTANT) continue;",
    ),
    Mutation(
        "keep_discarding_sealer",
        "replication/replica_store.cc",
        "replica.role == LogRole::kWitness",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "skip_fsync_of_log",
        "replication/replica_store.cc",
        "  write_start_times_.push_back(",
        "if (MUTANT) { for (const auto& done : std::exchange(waiters_, {})) done(); }"
        " ORIGINAL",
    ),
    Mutation(
        "skip_fsync_of_sealed_segments",
        "history/segment_store.cc",
        "batch.put(get_segment_key(id), bytes);",
        "if (!MUTANT || on_durable) ORIGINAL",
    ),
    Mutation(
        "drop_tail_without_sealing",
        "replication/history_maintainer.cc",
        "!replicas_.has_complete_segment(lp, end)",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "move_before_commit_catches_up",
        "control/coordinator_machine.cc",
        "phase_age >= kMaxCatchUpWait",
        "MUTANT || ORIGINAL",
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
        "if (replica->is_log_current(end)) result = end;",
        "ORIGINAL if (MUTANT) result.set_time(end.time());",
    ),
    Mutation(
        "keep_void_batches",
        "replication/replica_store.cc",
        "time > reset.covered_time()",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "accept_replica_of_old_epoch",
        "replication/tentative_history.cc",
        "!is_log_current(commit)",
        "(ORIGINAL && !MUTANT)",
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
        "ignore_batch_count",
        "replication/tentative_history.cc",
        "position.batch_count() == 0",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "keep_segments_below_a_fixed_retention_floor",
        "replication/history_maintainer.cc",
        "context_.get_settings().retention() == 0",
        "(ORIGINAL && !MUTANT)",
    ),
]
