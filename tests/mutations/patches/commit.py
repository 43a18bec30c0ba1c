"""Mutations of src/commit."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "execute_command_without_fence",
        "control/fence_table.cc",
        "const auto last = last_commands_.find(subject);",
        "if (MUTANT) return absl::OkStatus(); ORIGINAL",
    ),
    Mutation(
        "use_time_after_long_suspension",
        "clock/cluster_clock.cc",
        "bool ClusterClock::is_confirmed() const {",
        "ORIGINAL if (MUTANT) return is_synchronized_;",
    ),
    Mutation(
        "keep_lead_of_follower_clock",
        "clock/cluster_clock.cc",
        "if (max_age &&",
        "ORIGINAL !MUTANT &&",
    ),
    Mutation(
        "pace_rounds_while_catching_up",
        "commit/commit_driver.cc",
        "const bool is_catching_up =",
        "ORIGINAL !MUTANT &&",
    ),
    Mutation(
        "read_commit_point_without_quorum",
        "control/coordinator.cc",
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
        "pacer_.get_limit(now)",
        "(MUTANT ? kMaxTime : ORIGINAL)",
    ),
    Mutation(
        "confirm_wave_without_quorum",
        "commit/commit_driver.cc",
        "wave.set_confirmed_number(",
        "ORIGINAL MUTANT ? wave.answered_number() :",
    ),
    Mutation(
        "switch_version_before_commit_point",
        "control/version_switch.cc",
        "version_switch.set_time(time);",
        "version_switch.set_time(time - (MUTANT ? kMillisecond : 0));",
    ),
    Mutation(
        "expire_advancing_source",
        "sources/hold_lease.cc",
        "std::exchange(has_advanced_, false)",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "confirm_clock_step_by_watermark",
        "sources/source_table.cc",
        "holder.clock_time.value_or(kMinTime)",
        "(MUTANT ? kMinTime : ORIGINAL)",
    ),
    Mutation(
        "keep_lost_sources_in_memory",
        "sources/hold_manager.cc",
        "state.mutable_lost_sources()",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "let_retention_floor_fall",
        "control/settings_change.cc",
        "settings.set_retention_floor(floor);",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "keep_admitted_watermarks_across_epochs",
        "sources/source_table.cc",
        "std::max(entry.second.watermark, commit_time)",
        "std::max(ORIGINAL, MUTANT ? entry.second.limit : kMinTime)",
    ),
    Mutation(
        "keep_voided_grant",
        "commit/grant_table.h",
        "grants_.clear();",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "accept_overtaken_grant",
        "commit/grant_table.h",
        "grant.sequence() > newest.sequence()",
        "MUTANT || ORIGINAL",
    ),
    Mutation(
        "commit_without_one_grant",
        "commit/grant_table.h",
        "grants_.size() < primary_count_",
        "grants_.empty() || grants_.size() + MUTANT < primary_count_",
    ),
    Mutation(
        "raise_grant_during_revocation",
        "commit/grant_issuer.cc",
        "revocation_ || time <= granted_time_",
        "(revocation_ && !MUTANT) || time <= granted_time_",
    ),
    Mutation(
        "revoke_without_closing",
        "ingest/primary_admission.cc",
        "close_time(reply.final_time());",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "void_without_closing",
        "ingest/primary_admission.cc",
        "close_time(wave.final_time());",
        "if (!MUTANT) ORIGINAL",
    ),
    Mutation(
        "acknowledge_granted_batch",
        "twin/event_links.cc",
        "time <= grants.get_granted_time()",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "grant_before_acknowledgement",
        "twin/primary_runtime.cc",
        "links_.get_unacknowledged_time(),",
        "MUTANT ? kMaxTime : ORIGINAL",
    ),
    Mutation(
        "grant_before_durable",
        "twin/primary_runtime.cc",
        "writer_.get_undurable_time(),",
        "MUTANT ? kMaxTime : ORIGINAL",
    ),
    Mutation(
        "seal_without_closing",
        "ingest/primary_admission.cc",
        "close_time(tail.checkpoint.snapshot.time);",
        "if (!MUTANT) ORIGINAL",
    ),
]
