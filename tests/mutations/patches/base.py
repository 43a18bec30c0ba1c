"""Mutations of src/base."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "trust_age_of_delayed_request",
        "base/task_queue.cc",
        "Duration TaskQueue::get_max_input_age() {",
        "ORIGINAL if (MUTANT) return 0;",
    ),
]
