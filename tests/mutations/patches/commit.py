"""Mutations of src/commit."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "pace_rounds_while_catching_up",
        "commit/commit_driver.cc",
        "const bool is_catching_up =",
        "ORIGINAL !MUTANT &&",
    ),
    Mutation(
        "read_commit_point_without_quorum",
        "commit/coordinator.cc",
        "void Coordinator::get_commit_point(Callback<pb::CommitPoint> reply) {",
        "ORIGINAL if (MUTANT) { pb::CommitPoint point;"
        " point.set_epoch(configuration_.epoch());"
        " point.set_time(driver_->get_commit_time()); return reply(point); }",
    ),
    Mutation(
        "switch_version_before_commit_point",
        "commit/version_switch.cc",
        "version_switch.set_time(time);",
        "version_switch.set_time(time - (MUTANT ? kMillisecond : 0));",
    ),
    Mutation(
        "expire_advancing_source",
        "commit/source_table.cc",
        "std::exchange(holder.has_advanced, false)",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "confirm_clock_step_by_watermark",
        "commit/source_table.cc",
        "holder.clock_time.value_or(kMinTime)",
        "(MUTANT ? kMinTime : ORIGINAL)",
    ),
    Mutation(
        "keep_lost_sources_in_memory",
        "commit/hold_manager.cc",
        "state.mutable_lost_sources()",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "let_retention_floor_fall",
        "commit/settings_change.cc",
        "settings.set_retention_floor(floor);",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "keep_admitted_watermarks_across_epochs",
        "commit/source_table.cc",
        "std::max(entry.second.watermark, commit_time)",
        "std::max(ORIGINAL, MUTANT ? entry.second.limit : kMinTime)",
    ),
]
