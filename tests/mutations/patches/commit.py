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
        "void Coordinator::confirm_commit_point(Callback<pb::CommitPoint> reply) {",
        "ORIGINAL if (MUTANT) return reply(get_commit_point());",
    ),
    Mutation(
        "confirm_read_with_two_voters",
        "commit/commit_reader.cc",
        "const std::size_t quorum_size = context_.get_quorum_size()",
        "ORIGINAL - MUTANT",
    ),
    Mutation(
        "confirm_read_with_rejoining_voter",
        "commit/commit_reader.cc",
        "reply->is_voting()",
        "(MUTANT || ORIGINAL)",
    ),
    Mutation(
        "confirm_read_despite_higher_promise",
        "commit/commit_reader.cc",
        "reply->promised_ballot() <= epoch",
        "(MUTANT || ORIGINAL)",
    ),
    Mutation(
        "share_round_that_precedes_read",
        "commit/commit_reader.cc",
        "const std::uint64_t last_read_id =",
        "ORIGINAL MUTANT ? last_read_id_ :",
    ),
    Mutation(
        "confirm_read_by_earlier_wave",
        "commit/commit_reader.cc",
        "reads_.front().wave < view_.confirmed_wave",
        "(MUTANT ? reads_.front().wave <= view_.confirmed_wave : ORIGINAL)",
    ),
    Mutation(
        "catch_up_before_delayed_writers",
        "commit/commit_driver.cc",
        "now < pacing_end_time_",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "confirm_wave_without_quorum",
        "commit/commit_driver.cc",
        "wave.set_confirmed_number(",
        "ORIGINAL MUTANT ? wave.answered_number() :",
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
