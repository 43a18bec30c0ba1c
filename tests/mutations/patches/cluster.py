"""Mutations of src/cluster."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "keep_silent_detour_of_healed_link",
        "rpc/route_selector.cc",
        "detour != detours_.end() && detour->second.is_link_repaired",
        "!MUTANT && ORIGINAL",
    ),
    Mutation(
        "wait_for_impaired_drained_node",
        "membership/membership.cc",
        "state != pb::Member::ACTIVE && is_impaired(index)",
        "ORIGINAL && (!MUTANT || state == pb::Member::RELIEVED)",
    ),
    Mutation(
        "leave_log_blocked_after_common_stall",
        "membership/membership.cc",
        "has_blocked_log(current, degraded)",
        "(!MUTANT && ORIGINAL)",
    ),
    Mutation(
        "keep_switches_in_memory",
        "cluster/version_recorder.cc",
        "*genesis_.mutable_switches() = switches;",
        "ORIGINAL if (MUTANT) return absl::OkStatus();",
    ),
    Mutation(
        "space_heartbeats_by_long_timeout",
        "cluster/node_context.h",
        "Duration get_heartbeat_interval() const {",
        "ORIGINAL if (MUTANT) return get_failure_timeout() / 5;",
    ),
    Mutation(
        "evict_at_once_after_a_suspension",
        "membership/membership.cc",
        "get_max_input_age() > kLongSuspension",
        "ORIGINAL && !MUTANT",
    ),
]
