"""Mutations of src/twin."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "commit_unsynced_bulk_step",
        "twin/bulk_recorder.cc",
        "written_steps_.emplace_back(",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "commit_reading_without_batch",
        "twin/live_timeline.cc",
        "unbatched_reading_time_ = std::min(",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "report_gvt_past_closed_time",
        "twin/live_timeline.cc",
        "close_time + 1",
        "ORIGINAL + MUTANT",
    ),
    Mutation(
        "derive_watermark_from_own_clock",
        "twin/live_twin.cc",
        "LiveTwin::get_cluster_time() const {",
        "ORIGINAL if (MUTANT) return context_.clock.get_wall_time();",
    ),
    Mutation(
        "queue_status_behind_refused_calls",
        "twin/live_twin.cc",
        "operator_client_.call_coordinator<",
        "(MUTANT ? coordinator_ : operator_client_).call_coordinator<",
    ),
    Mutation(
        "ignore_announced_commit_point",
        "replication/log_recovery.cc",
        "announced_time <= commit_time",
        "ORIGINAL || MUTANT",
    ),
    Mutation(
        "report_before_history_is_durable",
        "twin/primary_runtime.cc",
        "reported_time_ = std::max(reported_time_, gvt.minimum_time);",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "write_history_ahead_in_a_backlog",
        "twin/live_timeline.cc",
        "get_closable_time() > final_time_ + kMaxWriteAheadLag",
        "!MUTANT && ORIGINAL",
    ),
]
