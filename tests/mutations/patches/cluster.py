"""Mutations of src/cluster."""

from mutations import Mutation

MUTATIONS = [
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
