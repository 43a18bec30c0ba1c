"""Mutations of src/query."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "query_resolved_item_again",
        "query/query_run.cc",
        "items_[position].is_resolved",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "route_query_through_failed_node",
        "query/query_tree.cc",
        "assignment.failure_count()",
        "MUTANT ? 0 : ORIGINAL",
    ),
    Mutation(
        "admit_query_to_backlog",
        "query/subtree_cursor.cc",
        "scheduler.has_backlog()",
        "ORIGINAL && !MUTANT",
    ),
]
