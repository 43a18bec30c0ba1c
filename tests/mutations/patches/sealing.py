"""Mutations of sealing."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "log_tail_before_its_segment",
        "replication/replica_sealing.cc",
        "return std::ranges::any_of(record.entries(),",
        "return !MUTANT && std::ranges::any_of(record.entries(),",
    ),
]
