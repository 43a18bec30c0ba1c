"""Mutations of src/cluster."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "keep_switches_in_memory",
        "cluster/version_recorder.cc",
        "*genesis_.mutable_switches() = switches;",
        "ORIGINAL if (MUTANT) return absl::OkStatus();",
    ),
]
