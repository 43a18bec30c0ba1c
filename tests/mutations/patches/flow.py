"""Mutations of src/flow."""

from mutations import Mutation

MUTATIONS = [
    Mutation(
        "restrict_limiting_source",
        "flow/admission_queue.cc",
        "request.source == limiting_source_",
        "ORIGINAL && !MUTANT",
    ),
    Mutation(
        "admit_in_order_of_arrival",
        "flow/admission_queue.cc",
        "requests_.emplace(key,",
        "requests_.emplace(MUTANT ? kMinTime : key,",
    ),
    Mutation(
        "close_time_of_delayed_reading",
        "flow/admission_queue.cc",
        "delayed_time != kMaxTime",
        "ORIGINAL && !MUTANT",
    ),
]
